package main

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag value of at least 1 MiB, such as 512MiB or 10GB.
type byteSize int64

func newByteSize(target *int64, defaultValue int64) *byteSize {
	*target = defaultValue
	return (*byteSize)(target)
}

func (b *byteSize) Set(text string) error {
	var value byteCount
	if err := value.Set(text); err != nil || value < humanize.MiByte {
		return errors.New("expected a size of at least 1MiB without commas, such as 512MiB or 10GB")
	}
	*b = byteSize(value)
	return nil
}

// String is exact, because `cluster` passes the result to its nodes.
func (b *byteSize) String() string {
	if *b != 0 && *b%humanize.MiByte == 0 {
		return fmt.Sprintf("%dMiB", int64(*b)/humanize.MiByte)
	}
	return strconv.FormatInt(int64(*b), 10)
}

func (b *byteSize) Type() string { return "size" }

// addressRanges is a flag value of IP addresses and CIDR ranges, separated by commas or spaces.
type addressRanges []netip.Prefix

func (r *addressRanges) Set(text string) error {
	for element := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
		if address, err := netip.ParseAddr(element); err == nil {
			element += "/" + strconv.Itoa(address.BitLen())
		}
		prefix, err := netip.ParsePrefix(element)
		if err != nil {
			return fmt.Errorf("%q is neither an IP address nor a CIDR range, such as 10.0.0.0/8", element)
		}
		*r = append(*r, prefix)
	}
	return nil
}

func (r *addressRanges) String() string { return strings.Trim(fmt.Sprint([]netip.Prefix(*r)), "[]") }

func (r *addressRanges) Type() string { return "ranges" }

// choice is a flag value from a fixed list, whose first element is the default.
type choice struct {
	value   string
	allowed []string
}

func newChoice(allowed ...string) *choice { return &choice{allowed[0], allowed} }

func (c *choice) Set(text string) error {
	if !slices.Contains(c.allowed, text) {
		return fmt.Errorf("expected one of %s", strings.Join(c.allowed, ", "))
	}
	c.value = text
	return nil
}

func (c *choice) String() string { return c.value }

func (c *choice) Type() string { return strings.Join(c.allowed, "|") }
