package capacity

import (
	"testing"

	"gitfleet/internal/support/leaktest"
)

func TestMain(m *testing.M) { leaktest.RunTests(m) }
