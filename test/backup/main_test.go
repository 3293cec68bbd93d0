package backup

import (
	"testing"

	"gitfleet/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.RunTests(m) }
