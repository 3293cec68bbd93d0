package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/internal/storage/backup"
	"gitfleet/internal/storage/objectstore"
)

const storeHelp = `STORE is a directory or s3://BUCKET/PREFIX. A bucket needs AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL unless it is in Amazon S3.
AWS_REGION and AWS_SESSION_TOKEN are optional.`

// storeAction is a subcommand whose first argument is a store. It receives the other arguments.
type storeAction func(s *session, store objectstore.Store, arguments []string) error

func newBackupCommand() *cobra.Command {
	command := newGroupCommand("backup", "Back up and restore repositories",
		newBackupCreateCommand(), newBackupListCommand(), newBackupRestoreCommand(), newBackupVerifyCommand(), newBackupDeleteCommand())
	for _, subcommand := range command.Commands() {
		subcommand.Long = subcommand.Short + ".\n\n" + storeHelp
	}
	return command
}

func (action storeAction) run(s *session, arguments []string) error {
	getVariable := func(name string) string { return strings.TrimSpace(os.Getenv(name)) }
	store, err := objectstore.Open(arguments[0], objectstore.S3Config{
		Endpoint:        cmp.Or(getVariable("AWS_ENDPOINT_URL_S3"), getVariable("AWS_ENDPOINT_URL")),
		Region:          cmp.Or(getVariable("AWS_REGION"), getVariable("AWS_DEFAULT_REGION")),
		AccessKeyID:     getVariable("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: getVariable("AWS_SECRET_ACCESS_KEY"),
		SessionToken:    getVariable("AWS_SESSION_TOKEN"),
	})
	if err != nil {
		return err
	}
	return action(s, store, arguments[1:])
}

// newStoreCommand is newClientCommand for an action that needs no cluster.
func newStoreCommand(usage, summary string, action storeAction) *cobra.Command {
	return newLocalCommand(usage, summary, action.run)
}

func newLocalCommand(usage, summary string, run func(s *session, arguments []string) error) *cobra.Command {
	s := &session{}
	command := &cobra.Command{
		Use: usage, Short: summary, Args: checkArguments, Annotations: map[string]string{strictInputAnnotation: "true"},
		PreRunE: func(command *cobra.Command, _ []string) error { return checkEmptyInput(command.Flags()) },
		RunE: func(command *cobra.Command, arguments []string) error {
			s.ctx, s.output, s.diagnostics = cancelOnSignal(command.Context()), command.OutOrStdout(), command.ErrOrStderr()
			return run(s, arguments)
		},
	}
	command.Flags().BoolVar(&s.printsJSON, "json", false, "print the result as JSON")
	return command
}

func newBackupCreateCommand() *cobra.Command {
	var options backup.CreateOptions
	command := newClientCommand("create STORE", "Back up every repository", storeAction(func(s *session, store objectstore.Store, _ []string) error {
		options.Log = s.printProgress
		summary, err := backup.Create(s.ctx, s.client, store, options)
		if err != nil {
			return err
		}
		err = s.printResult(summary, func(table io.Writer) { printBackups(table, summary) })
		return cmp.Or(err, s.reportOmissions(summary))
	}).run)
	command.Flags().BoolVar(&options.IsFull, "full", false, "copy everything again, and share no data with earlier backups")
	return command
}

func printBackups(table io.Writer, summaries ...*backup.Summary) {
	fmt.Fprintln(table, "ID\tSTATUS\tDURATION\tREPOSITORIES\tSIZE\tADDED")
	for _, b := range summaries {
		status := b.Status
		if b.SalvagedNode != "" {
			status += " (salvage of " + b.SalvagedNode + ")"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\n", b.ID, status, b.FinishedAt.Sub(b.StartedAt).Round(time.Second),
			b.RepositoryCount, humanize.IBytes(uint64(b.TotalBytes)), humanize.IBytes(uint64(b.AddedBytes)))
	}
}

func (s *session) reportOmissions(summary *backup.Summary) error {
	return s.reportFailures(backup.FailureList{FailedCount: int64(len(summary.Omitted)), Failures: summary.Omitted}, "are not in the backup")
}

// reportFailures prints the failures, and returns an error if there are any.
func (s *session) reportFailures(list backup.FailureList, consequence string) error {
	for _, failure := range list.Failures {
		s.printProgress("%s: %s", failure.Name, failure.Error)
	}
	for _, damage := range list.Damage {
		s.printProgress("damage: %s", damage.Describe())
	}
	switch {
	case list.FailedCount > 0:
		return fmt.Errorf("repositories that %s: %d", consequence, list.FailedCount)
	case len(list.Damage) > 0:
		return errors.New("the salvage has found damage, so its repositories may differ from the original ones")
	}
	return nil
}

func newBackupListCommand() *cobra.Command {
	return newStoreCommand("list STORE", "List the finished backups, oldest first", func(s *session, store objectstore.Store, _ []string) error {
		summaries, err := backup.List(s.ctx, store)
		if err != nil {
			return err
		}
		if len(summaries) == 0 {
			if err := backup.CheckStoreExists(s.ctx, store); err != nil {
				return err
			}
			s.printProgress("the store has no finished backup")
		}
		for _, summary := range summaries {
			if summary.Error != "" {
				s.printProgress("%s: %s", summary.ID, summary.Error)
			}
		}
		return s.printResult(summaries, func(table io.Writer) { printBackups(table, summaries...) })
	})
}

// parseSelection accepts a namespace, or what parseRepositoryName accepts.
func parseSelection(text string) (string, error) {
	if namespace := strings.Trim(strings.TrimSpace(text), "/"); !strings.Contains(namespace, "/") {
		return namespace, api.ValidateNamespace(namespace)
	}
	return parseRepositoryName(text)
}

// addTextFlag defines a flag whose value parse has to accept. An empty value, as from an unset shell variable, is no default.
func addTextFlag(command *cobra.Command, value *string, name, usage string, parse func(string) (string, error)) {
	command.Flags().Var(parsedText{value, parse}, name, usage)
}

// parsedText is a pflag.Value. Unlike that of FlagSet.Func, it returns its text, which checkEmptyInput reads.
type parsedText struct {
	value *string
	parse func(string) (string, error)
}

func (p parsedText) Set(text string) (err error) {
	*p.value, err = p.parse(text)
	return err
}

func (p parsedText) String() string { return *p.value }

func (parsedText) Type() string { return "string" }

func parseBackupID(text string) (string, error) {
	if id := strings.TrimSpace(text); id != "" {
		return id, nil
	}
	return "", errors.New("the backup id is empty")
}

func newBackupRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	restore := func(s *session, store objectstore.Store, arguments []string) (err error) {
		if len(arguments) > 0 {
			if options.Selection, err = parseSelection(arguments[0]); err != nil {
				return err
			}
		}
		options.Log = s.printProgress
		report, err := backup.Restore(s.ctx, s.client, store, options)
		if err != nil {
			return err
		}
		if report.ExtendedCount > 0 {
			s.printProgress("restored repositories whose expiry had passed, and is now in 24 hours: %d", report.ExtendedCount)
		}
		err = s.printResult(report, func(table io.Writer) {
			fmt.Fprintf(table, "backup\t%s\nrestored\t%d\nalready present\t%d\nfailed\t%d\n", report.ID, report.RestoredCount, report.PresentCount, report.FailedCount)
		})
		return cmp.Or(err, s.reportFailures(report.FailureList, "were not restored"))
	}
	command := newClientCommand("restore STORE [NAMESPACE|NAMESPACE/NAME]", "Restore everything, a namespace or one repository", storeAction(restore).run)
	addTextFlag(command, &options.ID, "backup", "`ID` of the backup (default the newest)", parseBackupID)
	addTextFlag(command, &options.NewName, "as", "new `NAME` of the namespace or repository", parseSelection)
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	var id string
	command := newStoreCommand("verify STORE", "Read a whole backup and compare it with its checksums", func(s *session, store objectstore.Store, _ []string) error {
		result, err := backup.Verify(s.ctx, store, id)
		if err != nil {
			return err
		}
		err = s.printResult(result, func(table io.Writer) {
			fmt.Fprintf(table, "backup\t%s\nintact\t%d\nfailed\t%d\n", result.ID, result.IntactCount, result.FailedCount)
		})
		return cmp.Or(err, s.reportFailures(result.FailureList, "cannot be restored intact"))
	})
	addTextFlag(command, &id, "backup", "`ID` of the backup (default the newest)", parseBackupID)
	return command
}

func newBackupDeleteCommand() *cobra.Command {
	var options backup.DeleteOptions
	command := newStoreCommand("delete STORE", "Delete backups, and the data that no other backup needs", func(s *session, store objectstore.Store, _ []string) error {
		if options.ID == "" && options.KeptCount < 1 {
			return errors.New("expected --backup with an id, or --keep with a count of at least 1")
		}
		result, err := backup.Delete(s.ctx, store, options)
		if err != nil {
			return err
		}
		if result.Warning != "" {
			s.printProgress("warning: %s", result.Warning)
		}
		return s.printResult(result, func(table io.Writer) {
			for _, id := range result.Deleted {
				fmt.Fprintf(table, "deleted\t%s\n", id)
			}
			fmt.Fprintf(table, "freed\t%s\n", humanize.IBytes(uint64(result.FreedBytes)))
		})
	})
	addTextFlag(command, &options.ID, "backup", "`ID` of the backup to delete", parseBackupID)
	command.Flags().IntVar(&options.KeptCount, "keep", 0, "delete the backups before the newest `COUNT` complete ones")
	command.MarkFlagsMutuallyExclusive("backup", "keep")
	return command
}
