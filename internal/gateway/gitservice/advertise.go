package gitservice

import (
	"context"
	"io"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

// AdvertiseFetch sends the capabilities of protocol version 2, or the refs and capabilities of version 0.
func (c *Call) AdvertiseFetch(ctx context.Context, protocolVersion int, output Output) error {
	advertisement, err := readInTurn(ctx, c, false, false, func(target shardapi.Target) (*shardapi.Advertisement, error) {
		return c.Backend.Advertise(ctx, target, nil, protocolVersion)
	})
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
	return readInTurn(ctx, c, true, false, func(target shardapi.Target) (*shardapi.Advertisement, error) {
		return c.Backend.Advertise(ctx, target, client, 0)
	})
}

// AdvertisePush sends a result of ReadPushAdvertisement, without the refs that the token may not write.
func (c *Call) AdvertisePush(ctx context.Context, advertisement *shardapi.Advertisement, options protocol.ReceivePackOptions, output Output) error {
	e, list := exchange{c, output}, advertisement.Refs
	if patterns := c.Claims.PushRefs; patterns != nil {
		refs := openRefs(&list)
		list = model.RefList{Haves: appendNewIDs(list.Haves, listBranchHaves(refs, patterns, advertisement.DefaultBranch))}
		for ref := range patterns.Iterate(refs) {
			if list.Refs = append(list.Refs, ref); len(list.Refs) > actorapi.MaxCachedRefs {
				return e.sendRefList(ctx, &advertisement.Refs, func(output io.Writer, refs protocol.Refs) error {
					return protocol.WriteReceivePackAdvertisement(output, advertisement.Format, patterns.Iterate(refs), list.Haves, options)
				})
			}
		}
	}
	if list.Omitted {
		return e.sendRefList(ctx, &advertisement.Refs, func(output io.Writer, refs protocol.Refs) error {
			return protocol.WriteReceivePackAdvertisement(output, advertisement.Format, refs.Iterate(""), list.Haves, options)
		})
	}
	buffer := getBuffer()
	buffer.data = protocol.AppendReceivePackAdvertisement(buffer.data, advertisement.Format, &list, options)
	return e.sendBuffer(ctx, buffer, false)
}
