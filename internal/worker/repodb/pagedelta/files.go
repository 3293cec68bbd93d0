package pagedelta

import (
	"errors"
	"os"
	"strings"
)

// A file NAME is stored as NAME-base and NAME-ID.delta.
const (
	BaseSuffix  = "-base"
	DeltaSuffix = ".delta"
)

// GetTargetPath returns the path that deltaPath and its base stand for.
func GetTargetPath(deltaPath string) string {
	return deltaPath[:max(strings.LastIndexByte(deltaPath, '-'), 0)]
}

// DecodeFile writes and syncs the file that deltaPath and its base stand for to outputPath.
func DecodeFile(outputPath, deltaPath string) error {
	base, err := os.Open(GetTargetPath(deltaPath) + BaseSuffix)
	if err != nil {
		return err
	}
	defer base.Close()
	delta, err := os.Open(deltaPath)
	if err != nil {
		return err
	}
	defer delta.Close()
	target, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(Decode(target, base, delta), target.Sync(), target.Close())
}
