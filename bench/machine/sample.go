// Package machine records what the machines of a run spend their time on, and compares them.
package machine

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const (
	samplePeriod = time.Second
	sectorBytes  = 512
)

// Sample holds the cumulative counters of one machine. A counter of time is in seconds, so its rate is a number of cores or threads.
type Sample struct {
	Host     string             `json:"host"`
	Time     time.Time          `json:"time"`
	Counters map[string]float64 `json:"counters"`
}

type processCounter struct {
	name    string
	seconds float64
}

// Record writes a line of JSON each second until ctx ends.
func Record(ctx context.Context, output io.Writer) error {
	host, err := os.Hostname()
	if err != nil {
		return err
	}
	// A process that has exited keeps its last reading, so that no counter decreases.
	processes := map[int]processCounter{}
	for ticks := time.Tick(samplePeriod); ; {
		sample := Sample{host, time.Now(), map[string]float64{}}
		if err := errors.Join(readKernel(sample.Counters), readDisks(sample.Counters), readProcesses(processes)); err != nil {
			return err
		}
		for _, process := range processes {
			sample.Counters[process.name] += process.seconds
		}
		if err := json.NewEncoder(output).Encode(sample); err != nil {
			return err
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
	}
}

func readKernel(counters map[string]float64) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, statErr := proc.Stat()
	devices, devicesErr := proc.NetDev()
	if err := errors.Join(statErr, devicesErr); err != nil {
		return err
	}
	cpu := stat.CPUTotal
	counters["cores: user"], counters["cores: system"] = cpu.User+cpu.Nice, cpu.System
	counters["cores: interrupts"], counters["cores: stolen"] = cpu.IRQ+cpu.SoftIRQ, cpu.Steal
	counters["cores: idle"], counters["cores: waiting for a disk"] = cpu.Idle, cpu.Iowait
	counters["context switches"] = float64(stat.ContextSwitches)
	for name, device := range devices {
		counters["network "+name+": MB sent"] = float64(device.TxBytes) / 1e6
		counters["network "+name+": packets"] = float64(device.TxPackets + device.RxPackets)
	}
	for _, resource := range []string{"cpu", "io", "memory"} {
		// A kernel without pressure accounting has no such file.
		if pressure, err := proc.PSIStatsForResource(resource); err == nil {
			counters["share of time with a thread waiting for "+resource] = float64(pressure.Some.Total) / 1e6
		}
	}
	return nil
}

func readDisks(counters map[string]float64) error {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		prefix := "disk " + disk.DeviceName + ": "
		if disk.ReadIOs+disk.WriteIOs > 0 {
			counters[prefix+"busy share"] = float64(disk.IOsTotalTicks) / 1e3
			counters[prefix+"MB read"] = float64(disk.ReadSectors) * sectorBytes / 1e6
			counters[prefix+"MB written"] = float64(disk.WriteSectors) * sectorBytes / 1e6
			counters[prefix+"writes"] = float64(disk.WriteIOs)
		}
	}
	return err
}

func readProcesses(readings map[int]processCounter) error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		stat, statErr := process.Stat()
		arguments, argumentsErr := process.CmdLine()
		if statErr == nil && argumentsErr == nil && stat.State != "Z" && stat.CPUTime() > 0 {
			readings[process.PID] = processCounter{"cores of " + formatProgramName(arguments), stat.CPUTime()}
		}
	}
	return err
}

// formatProgramName includes a subcommand, which distinguishes a node from its workers.
func formatProgramName(arguments []string) string {
	if len(arguments) == 0 {
		return "kernel threads"
	}
	name := filepath.Base(arguments[0])
	if len(arguments) > 1 && !strings.ContainsAny(arguments[1], "-/") {
		name += " " + arguments[1]
	}
	return name
}
