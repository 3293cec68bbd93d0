package backup

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/backup"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/test/testcluster"
)

const s3Identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}`

// startS3Server runs SeaweedFS on the loopback address with the bucket "backups", and returns the variables of its clients.
func startS3Server(t *testing.T) []string {
	program, err := filepath.Abs("../../bin/seaweedfs/bin/weed")
	require.NoError(t, err)
	prerequisite.RequireProgram(t, program)
	prerequisite.RequireProgram(t, "curl")
	port := testcluster.ReservePorts(t)
	command := exec.CommandContext(t.Context(), program, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=1MiB", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=identities.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		command.Args = append(command.Args, fmt.Sprintf("-%s.port=%d", service, port+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*index+1))
	}
	command.Dir, command.Stderr = t.TempDir(), t.Output()
	command.Env = []string{"HOME=" + command.Dir, "TMPDIR=" + command.Dir}
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "identities.json"), []byte(s3Identities), 0o600))
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	endpoint := fmt.Sprint("http://127.0.0.1:", port)
	putObject := func(path, content string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		return exec.CommandContext(ctx, "curl", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "test-id:test-secret",
			"--header", "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD", "--request", "PUT", "--data-binary", content, endpoint+path).Run()
	}
	testcluster.WaitUntil(t, func() error {
		_ = putObject("/backups", "") // It fails once the bucket exists.
		return putObject("/backups/ready", "ready")
	})
	return []string{"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=test-id", "AWS_SECRET_ACCESS_KEY=test-secret"}
}

func TestBackup_keepsIncrementalBackupsInAnS3Bucket(t *testing.T) {
	t.Parallel()
	const store = "s3://backups/cluster one/"
	variables := startS3Server(t)
	f := startFixture(t, 1)
	environment := f.buildEnvironment(variables...)
	tree, refs := f.createForks()
	f.Nodes[0].CreateRepository("junk/large")
	f.pushFile(testcluster.NewWorkTree(t), "junk/large", fileBytes*3/2)
	createBackup := func(flags ...string) backup.Summary {
		summary, err := runBackupCommand[backup.Summary](t, environment, append([]string{"create", store}, flags...)...)
		require.NoError(t, err)
		return summary
	}
	first := createBackup()
	require.Zero(t, createBackup().AddedBytes)
	f.pushFile(tree, "team/baseline", rowBytes)
	f.Nodes[0].DeleteRepository("junk/large")
	require.Less(t, createBackup().AddedBytes, int64(rowBytes*5/4))
	_, err := runBackupCommand[any](t, environment, "restore", store, "team/baseline", "--as=old/baseline", "--backup="+first.ID)
	require.NoError(t, err)
	f.requireIntact("old/baseline", refs["baseline"])
	f.Nodes[0].DeleteRepository("old/baseline")

	// The first bundle is now less than half used, so the next backup copies the rest of it.
	last := createBackup()
	require.Less(t, last.TotalBytes, int64(fileBytes*5/4))
	deletion, err := runBackupCommand[backup.Deletion](t, variables, "delete", store, "--keep=1")
	require.NoError(t, err)
	require.Len(t, deletion.Deleted, 3)
	require.GreaterOrEqual(t, deletion.FreedBytes, first.TotalBytes)
	summaries, err := runBackupCommand[[]backup.Summary](t, variables, "list", store)
	require.NoError(t, err)
	require.Equal(t, []backup.Summary{last}, summaries)
	verification, err := runBackupCommand[backup.Verification](t, variables, "verify", store)
	require.NoError(t, err)
	require.EqualValues(t, len(refs), verification.IntactCount)
	_, err = runBackupCommand[any](t, environment, "restore", store, "team", "--as=new")
	require.NoError(t, err)
	for _, name := range []string{"baseline", "fork-0"} {
		f.requireIntact("new/"+name, f.listRefs("team/"+name))
	}
	full := createBackup("--full")
	require.Equal(t, full.TotalBytes, full.AddedBytes)

	_, err = runBackupCommand[any](t, append(variables, "AWS_SECRET_ACCESS_KEY=wrong"), "list", store)
	require.ErrorContains(t, err, "SignatureDoesNotMatch")
	_, err = runBackupCommand[any](t, variables, "list", "s3://absent")
	require.ErrorContains(t, err, "NoSuchBucket")
}
