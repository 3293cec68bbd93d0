package main

import "strings"

// reportSubmodules names the submodules of commit, which an import does not copy.
func (s *session) reportSubmodules(directory, commit string) error {
	listing, err := s.runGit(directory, "ls-tree", commit, "--", ".gitmodules")
	if err != nil || listing == "" {
		return err
	}
	// Git reports a malformed file itself, and the server decides whether to accept it.
	settings, _ := s.runGit(directory, "config", "--null", "--no-includes", "--blob", commit+":.gitmodules", "--get-regexp", `^submodule\..*\.url$`)
	for setting := range strings.SplitSeq(settings, "\x00") {
		if key, url, found := strings.Cut(setting, "\n"); found {
			name := strings.TrimSuffix(strings.TrimPrefix(key, "submodule."), ".url")
			s.printProgress("Not imported: the submodule %q at %q. Import it separately, and let tokens read it with --read-repo.", name, url)
		}
	}
	return nil
}
