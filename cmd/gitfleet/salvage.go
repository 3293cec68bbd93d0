package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"gitfleet/internal/cluster/versiongate"
	"gitfleet/internal/node"
	"gitfleet/internal/shard/salvage"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/objectstore"
)

const salvageHelp = `Write a backup from the data directory of a stopped node, which is not changed.

The backup has every push that the node stored. Restore it with "gitfleet backup restore".
If a fork's ancestors are not on this node, first salvage a node that has them, or back
up the cluster, into the same store.

` + storeHelp

func newSalvageCommand() *cobra.Command {
	command := newLocalCommand("salvage DATA_DIR STORE", "Write a backup from the data directory of a stopped node", func(s *session, arguments []string) error {
		if err := checkStoreIsOutside(arguments[0], arguments[1]); err != nil {
			return err
		}
		return storeAction(func(s *session, store objectstore.Store, _ []string) error {
			return s.salvageDirectory(arguments[0], store)
		}).run(s, arguments[1:])
	})
	command.Long = salvageHelp
	return command
}

// checkStoreIsOutside fails if dataDirectory does not exist, or if it contains the location of the store.
func checkStoreIsOutside(dataDirectory, location string) error {
	data, err := os.Stat(dataDirectory)
	if err != nil || strings.Contains(location, "://") {
		return err
	}
	path, err := filepath.Abs(location)
	for ; err == nil && path != "/"; path = filepath.Dir(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, data) {
			return fmt.Errorf("the store %s is inside the data directory %s, which must not change", location, dataDirectory)
		}
	}
	return err
}

func (s *session) salvageDirectory(dataDirectory string, store objectstore.Store) (err error) {
	lock, err := node.LockDirectory(dataDirectory)
	if err != nil {
		return fmt.Errorf("salvage needs a stopped node: %w", err)
	}
	defer lock.Close()
	disk, err := salvage.Open(dataDirectory)
	if err != nil {
		return err
	}
	defer disk.Close()
	gate, err := versiongate.Open(dataDirectory, disk.GetNodeName())
	if err != nil {
		return err
	}
	report, err := backup.Salvage(s.ctx, disk, gate.GetClusterVersion(), store, s.printProgress)
	if err != nil {
		return err
	}
	for _, warning := range report.Warnings {
		s.printProgress("warning: %s", warning)
	}
	var damageErr error
	for _, damage := range report.Damage {
		s.printProgress("damage: %s", damage)
		damageErr = errors.New("the data directory is damaged or incomplete; the backup has the rest")
	}
	err = s.printResult(report, func(table io.Writer) { printBackups(table, report.Summary) })
	return cmp.Or(err, s.reportOmissions(report.Summary), damageErr)
}
