package soak

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"
)

// The layout of the plot, in pixels. The axes of a panel enclose axisWidth by axisHeight.
const (
	panelWidth, panelHeight = 460, 180
	axisLeft, axisTop       = 45, 30
	axisWidth, axisHeight   = 280, 120
	legendLineHeight        = 15

	panelColumnCount = 2
	// gridStepCount is the number of intervals between the labels of an axis.
	gridStepCount = 4
	// plottedPointCount makes a point the median of one minute in a soak of an hour.
	plottedPointCount = 60
)

var seriesColors = []string{"#06c", "#999", "#c60", "#090", "#c06", "#099", "#960"}

// renderPlot returns an SVG image with a panel for each quantity.
func (h *history) renderPlot() []byte {
	var image bytes.Buffer
	rowCount := (len(h.panels) + panelColumnCount - 1) / panelColumnCount
	fmt.Fprintf(&image, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n"+
		`<rect width="100%%" height="100%%" fill="white"/>`+"\n", panelColumnCount*panelWidth, rowCount*panelHeight)
	for index, p := range h.panels {
		// The origin of a panel is that of its axes, so larger values have negative coordinates.
		fmt.Fprintf(&image, `<g transform="translate(%d %d)">`+"\n",
			index%panelColumnCount*panelWidth+axisLeft, index/panelColumnCount*panelHeight+axisTop+axisHeight)
		p.drawPanel(&image, h.times[len(h.times)-1])
		image.WriteString("</g>\n")
	}
	image.WriteString("</svg>\n")
	return image.Bytes()
}

func (p *panel) drawPanel(image *bytes.Buffer, duration time.Duration) {
	maximum := 1.0
	for _, s := range p.series {
		maximum = max(maximum, slices.Max(s.computeMedians(plottedPointCount)))
	}
	gridStep := roundUpToOneDigit(maximum / gridStepCount)
	fmt.Fprintf(image, `<text y="%d" font-weight="bold">%s</text>`+"\n", -axisHeight-10, p.quantity)
	for step := range gridStepCount + 1 {
		x, y := step*axisWidth/gridStepCount, -step*axisHeight/gridStepCount
		fmt.Fprintf(image, `<path d="M0 %dH%d" stroke="#ddd"/><text x="-6" y="%d" text-anchor="end">%.6g</text>`, y, axisWidth, y+4, float64(step)*gridStep)
		fmt.Fprintf(image, `<text x="%d" y="17" text-anchor="middle">%.4g min</text>`+"\n", x, duration.Minutes()*float64(step)/gridStepCount)
	}
	for index, s := range p.series {
		s.drawLine(image, index, gridStep*gridStepCount)
	}
}

// drawLine draws the series and its legend entry. axisMaximum is the value at the top of the panel.
func (s *series) drawLine(image *bytes.Buffer, seriesIndex int, axisMaximum float64) {
	color, medians := seriesColors[seriesIndex%len(seriesColors)], s.computeMedians(plottedPointCount)
	fmt.Fprintf(image, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, color)
	for index, median := range medians {
		if median > 0 {
			fmt.Fprintf(image, "%d,%.1f ", (index+1)*axisWidth/len(medians), -median/axisMaximum*axisHeight)
		}
	}
	fmt.Fprintf(image, `"/><text x="%d" y="%d" fill="%s">%s</text>`+"\n", axisWidth+10, 8-axisHeight+seriesIndex*legendLineHeight, color, s.name)
}

// roundUpToOneDigit returns the least number with one significant digit that is at least value.
func roundUpToOneDigit(value float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(value)))
	return math.Ceil(value/magnitude) * magnitude
}
