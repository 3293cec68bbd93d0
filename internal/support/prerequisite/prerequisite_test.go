package prerequisite

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportMissing_failsOnlyInCI(t *testing.T) {
	const childVariable = "GITFLEET_TEST_LACKS_PREREQUISITE"
	if os.Getenv(childVariable) != "" {
		ReportMissing(t, "no %s", "cgroup")
		return
	}
	for value, expectedResult := range map[string]string{"": "--- SKIP", "true": "--- FAIL"} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=true", "CI="+value)
		output, err := command.CombinedOutput()
		require.Equal(t, value != "", err != nil, "%s", output)
		require.Contains(t, string(output), expectedResult)
		require.Contains(t, string(output), "a prerequisite is missing: no cgroup")
	}
}
