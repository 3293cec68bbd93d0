package timeline

import (
	"context"
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// ServerTimingHeader reports the stages of a request to its client.
	ServerTimingHeader = "Server-Timing"
	// stagesHeader carries Spans in the HTTP responses of workers and other nodes.
	stagesHeader = "Gitfleet-Stages"
)

// FormatServerTiming returns text such as `call;desc="n2";dur=7.5, total;dur=8.1`. Durations are in milliseconds.
func (t *Timeline) FormatServerTiming(total time.Duration) string {
	text := make([]byte, 0, 128)
	for _, span := range t.ListStages() {
		name, description, hasDescription := strings.Cut(span.Name, ":") // A metric's name cannot contain a colon.
		if text = append(text, name...); hasDescription {
			text = strconv.AppendQuoteToASCII(append(text, ";desc="...), description)
		}
		text = append(appendDuration(text, span.Duration), ", "...)
	}
	return string(appendDuration(append(text, "total"...), total))
}

func appendDuration(text []byte, duration time.Duration) []byte {
	tenths := int64(duration / (time.Millisecond / 10))
	return append(strconv.AppendInt(append(text, ";dur="...), tenths/10, 10), '.', '0'+byte(tenths%10))
}

// WriteStages adds the stages so far to the header of an internal response.
func (t *Timeline) WriteStages(header http.Header) {
	if spans := t.ListStages(); len(spans) > 0 {
		encoded, _ := spans.MarshalMsg(nil) // It never fails.
		header.Set(stagesHeader, base64.StdEncoding.EncodeToString(encoded))
	}
}

// ReadStages moves the stages that WriteStages has added to header into the Timeline of ctx.
func ReadStages(ctx context.Context, header http.Header) {
	var spans Spans
	if encoded, err := base64.StdEncoding.DecodeString(header.Get(stagesHeader)); err == nil && len(encoded) > 0 {
		_, _ = spans.UnmarshalMsg(encoded) // The stages are only a diagnostic.
	}
	header.Del(stagesHeader)
	for _, span := range spans {
		AddStage(ctx, span)
	}
}
