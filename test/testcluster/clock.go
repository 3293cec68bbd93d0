package testcluster

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"time"
)

// CanShiftClocks reports whether ShiftClock supports this architecture.
const CanShiftClocks = runtime.GOARCH == "amd64"

var vdsoEndPattern = regexp.MustCompile(`(?m)^[0-9a-f]+-([0-9a-f]+) .*\[vdso\]$`)

// ShiftClock makes the wall clock of one Go process of the test differ from the machine's by offset, until the process
// ends. To the process this is a step of the machine's clock, which itself stays unchanged, as does the binary.
//
// It writes a replacement for clock_gettime to the unused end of the process's private vDSO, and points the Go runtime at it.
func ShiftClock(pid int, offset time.Duration) error {
	functionPointer, err := findSymbol(fmt.Sprintf("/proc/%d/exe", pid), "runtime.vdsoClockgettimeSym")
	if err != nil {
		return err
	}
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	match := vdsoEndPattern.FindSubmatch(mappings)
	if match == nil {
		return errors.Join(fmt.Errorf("process %d has no vDSO", pid), err)
	}
	vdsoEnd, _ := strconv.ParseInt(string(match[1]), 16, 64) // The pattern admits only hexadecimal digits.
	// Only the last 8 bytes, which are aligned data, differ between calls, so a running thread never sees half an instruction.
	function := binary.LittleEndian.AppendUint64([]byte{
		0xb8, 228, 0, 0, 0, // mov eax, SYS_clock_gettime
		0x0f, 0x05, // syscall
		0x85, 0xff, // test edi, edi: CLOCK_REALTIME is 0
		0x75, 10, // jnz to ret
		0x48, 0x8b, 0x15, 6, 0, 0, 0, // mov rdx, [the seconds after this code]
		0x48, 0x01, 0x16, // add [rsi], rdx
		0xc3, 0, 0, // ret, and padding
	}, uint64(offset/time.Second))
	functionAddress := vdsoEnd - int64(len(function))
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	if _, err := memory.WriteAt(function, functionAddress); err != nil {
		return err
	}
	_, err = memory.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(functionAddress)), functionPointer)
	return err
}

func findSymbol(executablePath, name string) (address int64, err error) {
	executable, err := elf.Open(executablePath)
	if err != nil {
		return 0, err
	}
	defer executable.Close()
	symbols, err := executable.Symbols()
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == name })
	if index < 0 {
		return 0, errors.Join(fmt.Errorf("%s has no symbol %s", executablePath, name), err)
	}
	return int64(symbols[index].Value), nil
}
