package gitclient

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pktline"
)

// beginVersion2 starts the body of a v2 command with its argument lines.
func (c *command) beginVersion2(name string, arguments ...string) []byte {
	body := pktline.AppendLine(c.body[:0], "command=", name)
	if c.hasCapability("agent") {
		body = pktline.AppendLine(body, "agent="+userAgent)
	}
	if c.hasCapability("object-format") {
		body = pktline.AppendLine(body, "object-format=sha1")
	}
	body = pktline.AppendDelimiter(body)
	for _, argument := range arguments {
		body = pktline.AppendLine(body, argument)
	}
	return body
}

func (c *command) beginListRefs() []byte {
	return c.beginVersion2("ls-refs", "peel", "symrefs", "unborn")
}

// listRefs completes and sends the body that beginListRefs started.
func (c *command) listRefs(body []byte) (refs Refs, err error) {
	c.body = pktline.AppendFlush(body)
	if err = c.postRequest(c.body); err == nil {
		err = c.readSection(refs.addLine)
	}
	return refs, err
}

func (f *fetch) appendRefPrefixes(body []byte) []byte {
	if len(f.Haves) == 0 {
		body = pktline.AppendLine(body, "ref-prefix HEAD")
		body = pktline.AppendLine(body, "ref-prefix refs/heads/")
	} else {
		// Git expands the refspec by each of its abbreviation rules.
		for _, namespace := range [...]string{"", "refs/", "refs/tags/", "refs/heads/", "refs/remotes/"} {
			body = pktline.AppendLine(body, "ref-prefix ", namespace, f.Ref)
		}
		body = pktline.AppendLine(body, "ref-prefix refs/remotes/", f.Ref, "/HEAD")
		body = pktline.AppendLine(body, "ref-prefix ", f.Ref)
	}
	return pktline.AppendLine(body, "ref-prefix refs/tags/")
}

// negotiateVersion2 leaves the connection at the start of the pack.
func (f *fetch) negotiateVersion2() (err error) {
	isReady := false
	if len(f.Haves) > 0 {
		isReady, err = f.offerHaves()
	}
	if err == nil && !isReady {
		err = f.postVersion2(f.common, true)
	}
	for err == nil {
		var section []byte
		if section, err = f.readLine(); err != nil || string(section) == "packfile" {
			break
		}
		if string(section) != "shallow-info" {
			return newProtocolError("unexpected section %.80q before the pack", section)
		}
		err = f.readShallows()
	}
	return err
}

func (f *fetch) offerHaves() (isReady bool, err error) {
	if err := f.postVersion2(f.Haves, false); err != nil {
		return false, err
	}
	err = f.readSection(func(line []byte) (err error) {
		switch string(line) {
		case "acknowledgments", "NAK":
		case "ready":
			isReady = true
		default:
			_, err = f.parseAcknowledgment(line)
		}
		return err
	})
	return isReady, err
}

func (f *fetch) postVersion2(haves []object.ID, isDone bool) error {
	body := f.appendLimits(f.beginVersion2("fetch", "thin-pack", "no-progress", "include-tag", "ofs-delta"))
	body = appendIDLines(appendIDLines(body, "want ", f.Wants), "have ", haves)
	if isDone {
		body = pktline.AppendLine(body, "done")
	}
	f.body = pktline.AppendFlush(body)
	return f.postRequest(f.body)
}
