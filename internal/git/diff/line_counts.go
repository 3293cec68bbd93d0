package diff

import (
	"math/bits"

	"gitfleet/internal/support/quota"
)

// CountChangedLines returns the additions and deletions of a shortest edit script. Unlike CompareLines, it is exact for any texts.
func CountChangedLines(account *quota.Account, oldText, newText *Text) (additionCount, deletionCount int, err error) {
	oldSymbols, newSymbols := oldText.symbols, newText.symbols
	for len(oldSymbols) > 0 && len(newSymbols) > 0 && oldSymbols[0] == newSymbols[0] {
		oldSymbols, newSymbols = oldSymbols[1:], newSymbols[1:]
	}
	for len(oldSymbols) > 0 && len(newSymbols) > 0 && oldSymbols[len(oldSymbols)-1] == newSymbols[len(newSymbols)-1] {
		oldSymbols, newSymbols = oldSymbols[:len(oldSymbols)-1], newSymbols[:len(newSymbols)-1]
	}
	if err := account.Spend(int64(len(oldSymbols) / wordBits * len(newSymbols) / 4)); err != nil {
		return 0, 0, err
	}
	commonCount := measureCommonSubsequence(oldSymbols, newSymbols, countSymbols(oldText, newText))
	return len(newSymbols) - commonCount, len(oldSymbols) - commonCount, nil
}

const wordBits = 64

// measureCommonSubsequence returns the length of a longest common subsequence by the bit-parallel
// algorithm of Crochemore et al. It takes wordBits of oldSymbols at a time, so its memory is linear.
func measureCommonSubsequence(oldSymbols, newSymbols []int32, symbolCount int32) (length int) {
	masks, carries := make([]uint64, symbolCount), make([]uint64, len(newSymbols))
	for start := 0; start < len(oldSymbols); start += wordBits {
		block := oldSymbols[start:min(start+wordBits, len(oldSymbols))]
		for index, symbol := range block {
			masks[symbol] |= 1 << index
		}
		// Each zero bit of row is a line of block at which the subsequence grows.
		row := ^uint64(0)
		for index, symbol := range newSymbols {
			var sum uint64
			sum, carries[index] = bits.Add64(row, row&masks[symbol], carries[index])
			row = sum | row&^masks[symbol]
		}
		length += bits.OnesCount64(^row)
		for _, symbol := range block {
			masks[symbol] = 0
		}
	}
	return length
}
