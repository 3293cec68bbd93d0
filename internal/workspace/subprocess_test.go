package workspace

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/stretchr/testify/require"
)

// commandVariable makes the test binary run one save or one forced restore, for tests that kill or restrict it.
const commandVariable = "WORKSPACE_TEST_COMMAND"

func runCommand(name string) (exitCode int) {
	var result *Result
	var err error
	if options := (sandbox{}).getOptions(); name == "save" {
		result, err = Save(context.Background(), options)
	} else {
		result, err = Restore(context.Background(), options, true)
	}
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		fmt.Println(err)
		return 1
	}
	return 0
}

// runSubprocess runs the command name in its own process group. Its git runs gitScript before the real program $GIT,
// which gets the arguments "$@". prefix is a command that starts the process.
func (s sandbox) runSubprocess(name, gitScript string, prefix ...string) (*Result, error) {
	program, err := exec.LookPath("git")
	require.NoError(s.t, err)
	directory, err := os.MkdirTemp(filepath.Dir(s.directory), "bin")
	require.NoError(s.t, err)
	// A child process writes the program, because a concurrent fork would inherit the descriptor and cause ETXTBSY.
	_, err = sandbox{s.t, directory}.tryRun(`printf '%s\n' "$SCRIPT" > git; chmod +x git`,
		"SCRIPT=#!/bin/sh\nGIT='"+program+"'\n"+gitScript+"\nexec \"$GIT\" \"$@\"")
	require.NoError(s.t, err)
	executable, err := os.Executable()
	require.NoError(s.t, err)
	arguments := append(prefix, executable)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.SysProcAttr = s.directory, &syscall.SysProcAttr{Setpgid: true}
	command.Env = append(os.Environ(), commandVariable+"="+name, "PATH="+directory+":"+os.Getenv("PATH"))
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, output)
	}
	var result Result
	return &result, json.Unmarshal(output, &result)
}

// killRestore sends SIGKILL to a restore and its children at the first git command that contains pattern, after script.
// It reports whether there was such a command.
func (s sandbox) killRestore(pattern, script string) bool {
	_, err := s.runSubprocess("restore", `case "$*" in *"`+pattern+`"*) `+script+"\nkill -KILL 0; esac")
	if err != nil {
		require.ErrorContains(s.t, err, "signal: killed")
	}
	return err != nil
}
