package replica

import (
	"testing"

	"gitfleet/internal/support/leaktest"
	"gitfleet/internal/worker"
)

func TestMain(m *testing.M) {
	worker.RunIfRequested()
	leaktest.RunTests(m)
}
