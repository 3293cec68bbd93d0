package repodb

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIsDamage_includesFailedChecksOfTheFileSystem(t *testing.T) {
	for errno, expected := range map[unix.Errno]bool{unix.EBADMSG: true, unix.EUCLEAN: true, unix.EMFILE: false} {
		require.Equal(t, expected, isDamage(os.NewSyscallError("open", errno)), errno)
	}
}
