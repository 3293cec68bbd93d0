package gitservice

import (
	"context"
	"io"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/shard/shardapi"
)

// AdvertiseFetch sends the capabilities of protocol version 2, or the refs and capabilities of version 0.
func (c *Call) AdvertiseFetch(ctx context.Context, protocolVersion int, output Output) error {
	advertisement, err := c.Backend.Advertise(ctx, c.Target, nil, protocolVersion)
	if err != nil {
		return err
	}
	e := exchange{c, output}
	if advertisement.Refs.Omitted && protocolVersion != 2 {
		return e.sendRefList(ctx, &advertisement.Refs, func(output io.Writer, refs protocol.Refs) error {
			head, _ := refs.Find(protocol.BranchPrefix + advertisement.DefaultBranch)
			return protocol.WriteUploadPackAdvertisement(output, advertisement.Format, head, refs)
		})
	}
	buffer := getBuffer()
	if protocolVersion == 2 {
		buffer.data = protocol.AppendCapabilitiesV2(buffer.data, advertisement.Format)
	} else {
		buffer.data = protocol.AppendUploadPackAdvertisement(buffer.data, advertisement.Format, advertisement.DefaultBranch, &advertisement.Refs)
	}
	return e.sendBuffer(ctx, buffer, false)
}

// ReadPushAdvertisement precedes AdvertisePush. Between them an adapter chooses the capabilities, or redirects the client.
func (c *Call) ReadPushAdvertisement(ctx context.Context, client *shardapi.PushClient) (*shardapi.Advertisement, error) {
	return c.Backend.Advertise(ctx, c.Target, client, 0)
}

// AdvertisePush sends a result of ReadPushAdvertisement.
func (c *Call) AdvertisePush(ctx context.Context, advertisement *shardapi.Advertisement, options protocol.ReceivePackOptions, output Output) error {
	e := exchange{c, output}
	if advertisement.Refs.Omitted {
		return e.sendRefList(ctx, &advertisement.Refs, func(output io.Writer, refs protocol.Refs) error {
			return protocol.WriteReceivePackAdvertisement(output, advertisement.Format, refs.Iterate(""), advertisement.Refs.Haves, options)
		})
	}
	buffer := getBuffer()
	buffer.data = protocol.AppendReceivePackAdvertisement(buffer.data, advertisement.Format, &advertisement.Refs, options)
	return e.sendBuffer(ctx, buffer, false)
}
