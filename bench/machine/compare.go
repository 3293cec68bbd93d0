package machine

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"gitfleet/bench/report"
)

// minPrintedRate hides idle programs and devices.
const minPrintedRate = 0.01

// AddRates adds to rates the mean rate of each counter of a recording, between its first and last sample in [start, end].
func AddRates(rates report.Distributions, recording io.Reader, start, end time.Time) error {
	var first, last Sample
	for decoder := json.NewDecoder(recording); decoder.More(); {
		var sample Sample
		if err := decoder.Decode(&sample); err != nil {
			return err
		}
		if sample.Time.Before(start) || sample.Time.After(end) {
			continue
		}
		if last = sample; first.Time.IsZero() {
			first = sample
		}
	}
	seconds := last.Time.Sub(first.Time).Seconds()
	if seconds <= 0 {
		return fmt.Errorf("fewer than two samples are between the Unix times %d and %d", start.Unix(), end.Unix())
	}
	for name, value := range last.Counters {
		rates.Set(name, last.Host, (value-first.Counters[name])/seconds)
	}
	return nil
}

// PrintRates writes a row for each counter that is significant on any machine.
func PrintRates(output io.Writer, rates report.Distributions) {
	rates.Print(output, "each second", minPrintedRate)
}
