package chunkcache

import (
	"context"
	"path/filepath"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

// RegisterWorkerMethods serves the calls of a Client on mux.
func (c *Cache) RegisterWorkerMethods(mux *transport.Mux) {
	loadMethod.Handle(mux, c.handleLoad)
	reserveMethod.Handle(mux, c.handleReserve)
	commitMethod.Handle(mux, c.handleCommit)
	followMethod.Handle(mux, func(ctx context.Context, request *followRequest) (*followResponse, error) {
		progress, err := c.config.Store.WaitForBytes(ctx, request.ID, request.Offset)
		return (*followResponse)(&progress), err
	})
	waitForInstallationMethod.Handle(mux, func(ctx context.Context, extent *model.Extent) (*empty, error) {
		return &empty{}, c.config.Store.WaitForInstallation(ctx, extent.ID)
	})
}

func (c *Cache) handleLoad(ctx context.Context, request *loadRequest) (*loadResponse, error) {
	file, err := c.Acquire(request.Extent)
	if err != nil {
		return nil, err
	}
	defer file.Release()
	if request.Repair {
		err = file.Repair(ctx, request.First, request.End)
	} else {
		err = file.LoadWithPriority(ctx, request.First, request.End, chunkfile.ChoosePriority(request.End-request.First))
	}
	if err != nil {
		return nil, err
	}
	if request.Readahead {
		file.StartReadahead(request.End, chunkfile.AllChunks, chunkfile.Elastic)
	}
	// The range is added because a concurrent repair clears the set.
	loaded := file.GetLoaded()
	loaded.AddRange(request.First, request.End)
	return &loadResponse{Path: file.Path(), Inode: file.Inode(), Loaded: loaded}, nil
}

// GetWriterDirectories returns the directories in which a Client creates files.
func (c *Cache) GetWriterDirectories() WriterDirectories {
	return WriterDirectories{Local: c.getTemporaryDirectory(), Durable: c.config.Store.GetTemporaryDirectory()}
}

func (c *Cache) handleCommit(_ context.Context, request *commitRequest) (*model.Extent, error) {
	extent := request.Extent
	path := filepath.Join(c.GetWriterDirectories().selectDirectory(extent.ID), filepath.Base(request.FileName))
	if !isNodeLocal(extent.ID) {
		return &extent, c.config.Store.Install(extent.ID, path)
	}
	extent.Node = c.config.Network.Self()
	return &extent, c.installLocal(extent, path)
}
