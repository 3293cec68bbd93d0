package diff

import (
	"math/bits"

	"gitfleet/internal/support/budget"
)

// LineCounts is the result of CountChangedLines.
type LineCounts struct {
	Additions, Deletions int
	// WorkBytes is the cost of counting, in the unit of quota.Account.Spend.
	WorkBytes int
}

// CountChangedLines returns the additions and deletions of a shortest edit script. Unlike CompareLines, it is exact for any texts.
func CountChangedLines(account *budget.Account, oldText, newText *Text) (LineCounts, error) {
	oldSymbols, newSymbols := oldText.symbols, newText.symbols
	for len(oldSymbols) > 0 && len(newSymbols) > 0 && oldSymbols[0] == newSymbols[0] {
		oldSymbols, newSymbols = oldSymbols[1:], newSymbols[1:]
	}
	for len(oldSymbols) > 0 && len(newSymbols) > 0 && oldSymbols[len(oldSymbols)-1] == newSymbols[len(newSymbols)-1] {
		oldSymbols, newSymbols = oldSymbols[:len(oldSymbols)-1], newSymbols[:len(newSymbols)-1]
	}
	// Myers' algorithm is linear for few edits. It may take a fraction of the steps of the quadratic one that replaces it.
	const myersStepDivisor, stepsPerWorkByte = 8, 4
	quadraticSteps := len(oldSymbols) / wordBits * len(newSymbols)
	stepLimit := quadraticSteps / myersStepDivisor
	editDistance, stepCount := measureEditDistance(oldSymbols, newSymbols, stepLimit)
	if err := account.Spend(int64(stepCount / stepsPerWorkByte)); err != nil {
		return LineCounts{}, err
	}
	commonCount := (len(oldSymbols) + len(newSymbols) - editDistance) / 2
	if stepCount > stepLimit {
		if err := account.Spend(int64(quadraticSteps / stepsPerWorkByte)); err != nil {
			return LineCounts{}, err
		}
		commonCount = measureCommonSubsequence(oldSymbols, newSymbols, countSymbols(oldText, newText))
		stepCount += quadraticSteps
	}
	return LineCounts{Additions: len(newSymbols) - commonCount, Deletions: len(oldSymbols) - commonCount, WorkBytes: stepCount / stepsPerWorkByte}, nil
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
