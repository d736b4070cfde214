package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// chosen is the variable that names the one bug which is active in a shared build.
const chosen = "SHAPESHIFT_PLANTED"

// An overlay is the text of some source files, by their paths.
type overlay map[string]string

// planted returns the files that a bug changes.
func planted(root, name string) (overlay, error) {
	files := make(overlay)
	for _, piece := range bugs {
		if piece.name != name {
			continue
		}
		path := filepath.Join(root, "internal", piece.file)
		if files[path] == "" {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			files[path] = string(source)
		}
		if strings.Count(files[path], piece.right) != 1 {
			return nil, fmt.Errorf("internal/%s has changed; bring this bug up to date in bugs.go", piece.file)
		}
		files[path] = strings.Replace(files[path], piece.right, piece.wrong, 1)
	}
	return files, nil
}

// write puts the files into dir, and returns the path to give to the go command's -overlay.
func (o overlay) write(dir string) (string, error) {
	replace := make(map[string]string)
	for original, text := range o {
		replace[original] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[original], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	path := filepath.Join(dir, "overlay.json")
	list, err := json.Marshal(map[string]any{"Replace": replace})
	return path, errors.Join(err, os.WriteFile(path, list, 0o600))
}

// A sharedBuild holds many bugs at once, since a build takes far longer than most hunts. Each function that a bug
// changes begins by running the changed body in place of its own, if that bug is the chosen one.
type sharedBuild map[string]*file // by path

// A file is Go source, cut at the bodies of its functions.
type file struct {
	pkg       string
	between   []string // the text before each body, and after the last
	functions []function
}

type function struct{ results, body, prologue string }

func parse(text string) (*file, error) {
	tree, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	cut := func(from, to token.Pos) string { return text[from-tree.FileStart : to-tree.FileStart] }
	f, last := &file{pkg: tree.Name.Name}, tree.FileStart
	for _, decl := range tree.Decls {
		if d, ok := decl.(*ast.FuncDecl); ok && d.Body != nil {
			fn := function{body: cut(d.Body.Lbrace+1, d.Body.Rbrace)}
			if r := d.Type.Results; r != nil {
				fn.results = cut(r.Pos(), r.End())
			}
			f.between, f.functions = append(f.between, cut(last, d.Body.Lbrace+1)), append(f.functions, fn)
			last = d.Body.Rbrace
		}
	}
	f.between = append(f.between, cut(last, tree.FileEnd))
	return f, nil
}

// add takes in a bug, unless that changes something outside a function.
func (s sharedBuild) add(name string, files overlay) (added bool, _ error) {
	changed := make(map[string]*file)
	for path, text := range files {
		source, err := os.ReadFile(path)
		if err == nil && s[path] == nil {
			s[path], err = parse(string(source))
		}
		if err == nil {
			changed[path], err = parse(text)
		}
		if err != nil || !slices.Equal(changed[path].between, s[path].between) {
			return false, err
		}
	}
	for path, f := range changed {
		for i, wrong := range f.functions {
			if right := &s[path].functions[i]; wrong.body != right.body {
				call := fmt.Sprintf("return func() %s {%s}()", wrong.results, wrong.body)
				if wrong.results == "" {
					call = fmt.Sprintf("func() {%s}(); return", wrong.body)
				}
				right.prologue += fmt.Sprintf("if plantedBug == %q { %s };", name, call)
			}
		}
	}
	return true, nil
}

func (s sharedBuild) overlay() overlay {
	files := make(overlay)
	for path, f := range s {
		for i, fn := range f.functions {
			files[path] += f.between[i] + fn.prologue + fn.body
		}
		files[path] += f.between[len(f.functions)]
		files[filepath.Join(filepath.Dir(path), "planted.go")] =
			fmt.Sprintf("package %s; import \"os\"; var plantedBug = os.Getenv(%q)", f.pkg, chosen)
	}
	return files
}
