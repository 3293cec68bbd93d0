package health

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/diskio"
	"gitfleet/internal/support/wait"
)

// recoveryCheckCount successes in a row end the failure of a directory, so that intermittent errors count as one.
const recoveryCheckCount = 16

// SampleFileStall is the Resource.GetStall of the file operations of this process.
func SampleFileStall() time.Duration { return diskio.SampleStall(tickInterval) }

// suspectedDirectory is one in which a real write has failed.
type suspectedDirectory struct {
	isFailing    bool
	successCount int
}

// RunDirectoryChecks repeats a write in each directory in which a real one has failed, and passes to setFailing whether
// any still refuses it. So an error of one file is no failure, and a failure ends without a request. It returns when ctx ends.
func RunDirectoryChecks(ctx context.Context, setFailing func(bool)) {
	suspects := map[string]*suspectedDirectory{}
	for wait.Sleep(ctx, wait.GetAlignedDelay(tickInterval)) {
		setFailing(checkDirectories(suspects))
	}
}

func checkDirectories(suspects map[string]*suspectedDirectory) (isFailing bool) {
	for _, directory := range diskio.TakeFailedDirectories() {
		if suspects[directory] == nil && len(suspects) < diskio.MaxFailedDirectories {
			suspects[directory] = &suspectedDirectory{}
		}
	}
	for directory, suspect := range suspects {
		if err := writeAndRemoveFile(directory); diskio.IsDeviceError(err) {
			if !suspect.isFailing {
				slog.Error("a directory refuses writes", "directory", directory, "error", err)
			}
			*suspect = suspectedDirectory{isFailing: true}
		} else if suspect.successCount++; suspect.successCount == recoveryCheckCount {
			delete(suspects, directory)
		}
		isFailing = isFailing || suspect.isFailing
	}
	return isFailing
}

// writeAndRemoveFile uses the parent of a missing directory, because the failed write may have been its creation.
func writeAndRemoveFile(directory string) error {
	path := filepath.Join(directory, probeFileName)
	err := durable.WriteFile(path, nil)
	if parent := filepath.Dir(directory); errors.Is(err, fs.ErrNotExist) && parent != directory {
		return writeAndRemoveFile(parent)
	} else if err != nil {
		return err
	}
	return os.Remove(path)
}
