package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

// SQLite and Go both prefer TMPDIR to /tmp. SQLite's files have no name, so only inotify shows them.
func TestNode_keepsTemporaryFilesInDataDirectory(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(events)
	_, err = unix.InotifyAddWatch(events, temporaryDirectory, unix.IN_CREATE|unix.IN_MODIFY)
	require.NoError(t, err)
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--checkpoint-bytes=1MiB"}, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", "TMPDIR="+temporaryDirectory)
	}}).Nodes[0]
	workTree, remote := testcluster.NewWorkTree(t), node.GetRemote(node.CreateRepository("team/app").Name)
	commit, zeroID := workTree.CommitFile("README", nil), strings.Repeat("0", 40)
	workTree.RunGit("push", remote, "main")
	const emptyPack = "PACK\x00\x00\x00\x02\x00\x00\x00\x00\x02\x9d\x08\x82\x3b\xd8\xa8\xea\xb5\x10\xad\x6a\xc7\x5c\x82\x3c\xfd\x3e\xd3\x1e"
	for _, push := range []struct{ oldID, newID, pack string }{{zeroID, commit, emptyPack}, {commit, zeroID, ""}} {
		var commands []byte
		for index := range 40_000 {
			commands = pktline.AppendLine(commands, fmt.Sprintf("%s %s refs/heads/topic%d", push.oldID, push.newID, index))
		}
		if push.newID == zeroID {
			// The first pack that is stored in rows makes SQLite rebuild the database in a temporary file.
			workTree.CommitFile("medium", testcluster.GenerateBytes(2, 400<<10))
			workTree.RunGit("push", remote, "main")
		}
		databases := node.ListFiles("repos")
		node.Call("POST", "/team/app.git/git-receive-pack", string(pktline.AppendFlush(commands))+push.pack, nil)
		require.Equal(t, push.newID == commit, workTree.RunGit("ls-remote", remote, "topic39999") != "")
		testcluster.WaitUntil(t, func() error {
			if sumDatabaseBytes(node.ListFiles("repos")) < sumDatabaseBytes(databases)+1<<20 {
				return fmt.Errorf("no checkpoint has written the push: the databases are %v", node.ListFiles("repos"))
			}
			return nil
		})
	}
	require.Zero(t, node.ReadMetric("gitfleet_raft_checkpoint_errors_total"))
	_, err = unix.Read(events, make([]byte, 4096))
	require.ErrorIs(t, err, unix.EAGAIN, "a process has written to TMPDIR")
}

func sumDatabaseBytes(sizes map[string]int64) (sum int64) {
	for path, size := range sizes {
		if strings.HasSuffix(path, ".db") {
			sum += size
		}
	}
	return sum
}

// createUnitCgroup returns a cgroup v1 memory cgroup beneath that of the test, which root owns as it does a unit's.
func createUnitCgroup(t *testing.T, limit string) string {
	membership, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	match := regexp.MustCompile(`:memory:(.*)`).FindSubmatch(membership)
	if match == nil || os.Geteuid() != 0 {
		prerequisite.ReportMissing(t, "the test needs root and cgroup v1")
	}
	directory, err := os.MkdirTemp("/sys/fs/cgroup/memory"+string(match[1]), "gitfleet-unit-")
	if err != nil {
		prerequisite.ReportMissing(t, "the test needs a writable cgroup: %v", err)
	}
	t.Cleanup(func() {
		children, _ := filepath.Glob(directory + "/gitfleet-worker-*") // The pattern is valid.
		for _, path := range append(children, directory) {
			testcluster.WaitUntil(t, func() error { return os.Remove(path) })
		}
	})
	require.NoError(t, os.Chmod(directory, 0o755))
	require.NoError(t, os.WriteFile(directory+"/memory.limit_in_bytes", []byte(limit), 0))
	return directory
}

// No service manager runs here. The node gets the unit's cgroup, ExecStartPre command and lack of privileges from a shell.
func TestUnit_givesUnprivilegedNodeCgroupsAndMemoryLimitUnderCgroupV1(t *testing.T) {
	t.Parallel()
	cgroup := createUnitCgroup(t, "1536M")
	unit, err := os.ReadFile("../../deploy/gitfleet.service")
	require.NoError(t, err)
	preparation := regexp.MustCompile(`\nExecStartPre=-\+(.*)`).FindStringSubmatch(string(unit))[1]
	preparation = strings.NewReplacer(" gitfleet ", " 8400 ", "/sys/fs/cgroup/memory/system.slice/%n", cgroup).Replace(preparation)
	node := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(node *testcluster.Node) {
		// The user needs the cluster's directory, and may be unable to reach the program in the checkout.
		script := fmt.Sprintf(`cd %q; cp "$0" gitfleet; chown -R 8400 .; chmod a+x ..; %s; echo $$ >%s/cgroup.procs
			exec setpriv --reuid=8400 --regid=8400 --clear-groups --no-new-privs --pdeathsig=keep ./gitfleet "$@"`, filepath.Dir(node.DataDirectory), preparation, cgroup)
		node.Command = slices.DeleteFunc(node.Command, func(argument string) bool { return strings.HasPrefix(argument, "--memory-bytes") })
		node.Command = slices.Insert(node.Command, 0, "sh", "-ec", script)
	}}).Nodes[0]
	workTree := testcluster.NewWorkTree(t)
	workTree.CommitFile("large", testcluster.GenerateBytes(1, 3<<20))
	workTree.RunGit("push", node.GetRemote(node.CreateRepository("team/app").Name), "main")

	require.EqualValues(t, 512<<20, node.ReadMetric("go_gc_gomemlimit_bytes"))
	workerCgroups, err := filepath.Glob(cgroup + "/gitfleet-worker-*")
	require.NoError(t, err)
	require.NotEmpty(t, workerCgroups)
}
