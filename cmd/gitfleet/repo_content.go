package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"gitfleet/api"
	"gitfleet/client"
)

const revisionHelp = "a branch, tag or commit id (default: the default branch)"

// newRepositoryCommand is newClientCommand for a subcommand whose first argument is a repository.
func newRepositoryCommand(usage, summary string, run func(s *session, name string, arguments []string) error) *cobra.Command {
	return newClientCommand(usage, summary, func(s *session, arguments []string) error {
		name, err := s.resolveRepositoryName(arguments[0])
		if err != nil {
			return err
		}
		return run(s, name, arguments[1:])
	})
}

// printLines prints one line for each item of list as it arrives, or with --json one array.
func printLines[Item any](s *session, list iter.Seq2[Item, error], formatLine func(Item) string) error {
	if s.printsJSON {
		items, err := client.Collect(list)
		if err != nil {
			return err
		}
		return s.printResult(items, nil)
	}
	output := bufio.NewWriter(s.output)
	for item, err := range list {
		if err != nil {
			return cmp.Or(output.Flush(), err)
		}
		fmt.Fprintln(output, formatLine(item))
	}
	return output.Flush()
}

func newRepoForksCommand() *cobra.Command {
	return newRepositoryCommand("forks NAMESPACE/NAME", "List the direct forks of a repository", func(s *session, name string, _ []string) error {
		forks, err := client.Collect(s.client.ListForks(s.ctx, name))
		if err != nil {
			return err
		}
		slices.SortFunc(forks, func(a, b api.Repository) int { return cmp.Compare(a.Name, b.Name) })
		return s.printRepositories(forks)
	})
}

func newRepoMergeCommand() *cobra.Command {
	var input api.MergeRequest
	command := newRepositoryCommand("merge NAMESPACE/NAME SOURCE_REF", "Merge a branch, tag or commit into a branch", func(s *session, name string, arguments []string) (err error) {
		if input.SourceRepo != "" {
			input.SourceRepo, err = s.resolveRepositoryName(input.SourceRepo)
		}
		if err != nil {
			return err
		}
		input.SourceRef = arguments[0]
		merged, err := s.client.CreateMerge(s.ctx, name, input)
		if err != nil {
			return err
		}
		return s.printResult(merged, func(table io.Writer) {
			if merged.ID == string(merged.PreviousID) {
				fmt.Fprintln(table, "already up to date at", merged.ID)
			} else {
				fmt.Fprintln(table, "merged as", merged.ID)
			}
		})
	})
	flags := command.Flags()
	flags.StringVar(&input.SourceRepo, "from", "", "the repository of SOURCE_REF (default: the same one)")
	flags.StringVar(&input.Branch, "branch", "", "the branch to update (default: the default branch)")
	flags.StringVar(&input.Strategy, "strategy", api.StrategyMerge, "fast_forward, merge, squash or rebase")
	flags.StringVar(&input.ExpectedTip, "expected-tip", "", "fail unless the branch is at this full commit id")
	flags.StringVar(&input.Message, "message", "", "the message of a merge or squash commit")
	flags.StringVar(&input.Author.Name, "author-name", "", "the author of a merge or squash commit (default: that of SOURCE_REF)")
	flags.StringVar(&input.Author.Email, "author-email", "", "the address of --author-name")
	return command
}

func newRepoDiffCommand() *cobra.Command {
	var query client.DiffQuery
	var printsCounts bool
	command := newRepositoryCommand("diff NAMESPACE/NAME", "Print the patch between two commits", func(s *session, name string, _ []string) error {
		if printsCounts || s.printsJSON {
			return printLines(s, s.client.ListSelectedChanges(s.ctx, name, query), formatChangedFile)
		}
		patch, err := s.client.OpenSelectedDiff(s.ctx, name, query)
		if err != nil {
			return err
		}
		defer patch.Close()
		_, err = io.Copy(s.output, patch)
		return err
	})
	flags := command.Flags()
	flags.StringVar(&query.Base, "base", "", "the old revision (default: the fork point)")
	flags.StringVar(&query.Head, "head", "", revisionHelp)
	flags.StringVar(&query.Path, "path", "", "compare only this file or directory")
	flags.BoolVar(&query.UsesMergeBase, "merge-base", false, "start at the merge base of --base and --head, as git diff BASE...HEAD does")
	flags.BoolVar(&printsCounts, "stat", false, "print the added and deleted lines of each file instead, as --json does")
	return command
}

func newRepoLogCommand() *cobra.Command {
	var base, head string
	command := newRepositoryCommand("log NAMESPACE/NAME", "List commits, newest first", func(s *session, name string, _ []string) error {
		return printLines(s, s.client.ListCommitRange(s.ctx, name, base, head), func(commit api.Commit) string {
			subject, _, _ := strings.Cut(commit.Message, "\n")
			return commit.ID + " " + strings.Map(replaceControlCharacter, subject)
		})
	})
	command.Flags().StringVar(&base, "base", "", "omit this revision and its ancestors, as git log BASE..HEAD does")
	command.Flags().StringVar(&head, "head", "", revisionHelp)
	return command
}

// replaceControlCharacter keeps an agent's text from sending escape sequences to the terminal.
func replaceControlCharacter(character rune) rune {
	if unicode.IsControl(character) {
		return unicode.ReplacementChar
	}
	return character
}

func formatChangedFile(file api.ChangedFile) string {
	change := file.Status + "\t" + strings.Map(replaceControlCharacter, file.Path)
	if file.RenamedFrom != "" {
		change += "\trenamed from " + strings.Map(replaceControlCharacter, file.RenamedFrom)
	} else if file.RenamedTo != "" {
		change += "\trenamed to " + strings.Map(replaceControlCharacter, file.RenamedTo)
	}
	if file.Additions == nil {
		return "-\t-\t" + change
	}
	return fmt.Sprintf("%d\t%d\t%s", *file.Additions, *file.Deletions, change)
}

func formatTreeEntry(entry api.TreeEntry) string {
	return strings.Map(replaceControlCharacter, entry.Name)
}

// formatSearchMatch leaves the line's content unchanged, as git grep does.
func formatSearchMatch(match api.SearchMatch) string {
	return fmt.Sprintf("%s:%d:%s", strings.Map(replaceControlCharacter, match.Path), match.Line, match.Text)
}

func newRepoFilesCommand() *cobra.Command {
	var revision string
	command := newRepositoryCommand("files NAMESPACE/NAME [DIRECTORY]", "List the files of a commit", func(s *session, name string, arguments []string) error {
		return printLines(s, s.client.ListFiles(s.ctx, name, revision, cmp.Or(arguments...)), formatTreeEntry)
	})
	command.Flags().StringVar(&revision, "ref", "", revisionHelp)
	return command
}

func newRepoSearchCommand() *cobra.Command {
	var query client.SearchQuery
	command := newRepositoryCommand("search NAMESPACE/NAME TEXT [PATH]", "Print the lines of a commit that contain a text", func(s *session, name string, arguments []string) error {
		query.Text, query.Path = arguments[0], cmp.Or(arguments[1:]...)
		return printLines(s, s.client.SearchText(s.ctx, name, query), formatSearchMatch)
	})
	flags := command.Flags()
	flags.StringVar(&query.Revision, "ref", "", revisionHelp)
	flags.BoolVar(&query.IsRegexp, "regex", false, "read TEXT as an RE2 regular expression")
	flags.BoolVar(&query.IgnoresCase, "ignore-case", false, "match letters of either case")
	return command
}
