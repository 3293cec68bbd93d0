package catalog

func (c *Catalog) creditCopies(credit *CopyCredit) {
	if current, err := c.GetLiveRepository(credit.Repo); err == nil && current.CopiedBytes == 0 {
		credited := *current
		credited.CopiedBytes = credit.CopiedBytes
		c.putRepository(&credited)
	}
}
