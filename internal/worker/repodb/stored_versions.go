package repodb

import (
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// ListVersions returns the versions that the database of repo retains, oldest first.
func ListVersions(dataDirectory string, repo model.RepoID) (versions []model.LayerID, err error) {
	err = withReader(dataDirectory, repo, 0, func(r *reader) error {
		seqs, err := r.listVersionSeqs()
		for seq := r.getTableSeq() + 1; seq <= r.getLastSeq(); seq++ {
			seqs = append(seqs, seq)
		}
		for index := 0; index < len(seqs) && err == nil; index++ {
			version := model.LayerID{Repo: repo, Seq: seqs[index]}
			version.EffectID, err = r.findEffectID(version.Seq)
			versions = append(versions, version)
		}
		return err
	})
	return versions, err
}

// ListFiles returns at least the extent files of the retained versions of repo from firstSeq on.
func ListFiles(dataDirectory string, repo model.RepoID, firstSeq uint64) (files []model.Extent, err error) {
	err = withReader(dataDirectory, repo, 0, func(r *reader) error {
		err := r.pages.ScanTable(packsRootPage, func(row *sqlitefile.Row) error {
			var stored layer.Pack
			err := r.decodePack(row, &stored)
			if err == nil && row.ReadInteger(retiredSeqColumn) > int64(firstSeq) {
				files = append(files, stored.ListFiles()...)
			}
			return err
		})
		if err != nil {
			return err
		}
		effects, err := r.decodeJournalEffects(maxSeq)
		for _, effect := range effects {
			for _, added := range effect.AddedPacks {
				files = append(files, added.ListFiles()...)
			}
		}
		return err
	})
	return files, err
}
