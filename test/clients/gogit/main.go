// Command gogit runs one operation with go-git: gogit clone|shallow-clone|fetch|push URL DIRECTORY.
package main

import (
	"log"
	"os"

	"github.com/go-git/go-git/v5"
)

func main() {
	if err := runOperation(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func runOperation(operation, url, directory string) error {
	if depth, isClone := map[string]int{"clone": 0, "shallow-clone": 1}[operation]; isClone {
		_, err := git.PlainClone(directory, false, &git.CloneOptions{URL: url, Depth: depth})
		return err
	}
	repository, err := git.PlainOpen(directory)
	if err != nil {
		return err
	}
	if operation == "fetch" {
		return repository.Fetch(&git.FetchOptions{})
	}
	return repository.Push(&git.PushOptions{})
}
