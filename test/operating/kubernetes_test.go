package operating_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

type execProbe struct{ Exec struct{ Command []string } }

type container struct {
	Args  []string
	Env   []struct{ Name, Value string }
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Startup   execProbe `yaml:"startupProbe"`
	Liveness  execProbe `yaml:"livenessProbe"`
	Readiness execProbe `yaml:"readinessProbe"`
}

// A pod does for the first pod of deploy/kubernetes what a kubelet would, with directories for volumes.
type pod struct {
	container
	t       *testing.T
	volumes map[string]string // by name
	admin   string
}

func newPod(t *testing.T) *pod {
	dir := t.TempDir()
	file := func(name string) string {
		text, err := os.ReadFile(filepath.Join("../../deploy/kubernetes", name))
		must(t, err)
		return string(text)
	}
	var set struct {
		Spec struct {
			Template struct {
				Spec struct{ Containers []container }
			}
		}
	}
	objects := strings.Split(file("site.yaml"), "\n---\n")
	must(t, yaml.Unmarshal([]byte(objects[len(objects)-1]), &set))
	p := &pod{container: set.Spec.Template.Spec.Containers[0], t: t, volumes: map[string]string{}, admin: labtest.Address(t)}
	for _, mount := range p.Mounts {
		p.volumes[mount.Name] = t.TempDir()
	}
	p.volumes["run"] = labtest.RunDir(t)
	must(t, os.Mkdir(filepath.Join(p.volumes["data"], "lost+found"), 0o700)) // as on a new file system

	settings := file("settings.yaml")
	must(t, os.WriteFile(filepath.Join(p.volumes["settings"], "settings.yaml"), []byte(settings), 0o644))
	for _, port := range p.Ports {
		line := fmt.Sprintf("listen-%s: 0.0.0.0:%d\n", strings.TrimSuffix(port.Name, "-udp"), port.Number)
		if !strings.Contains(settings, line) {
			t.Errorf("the settings lack %q", line)
		}
	}

	kustomization := file("kustomization.yaml")
	makeCerts := exec.Command("sh", "-c", `"$0" `+regexp.MustCompile(`certs --dir .*`).FindString(kustomization), labtest.Binary(t))
	makeCerts.Dir = dir
	must(t, makeCerts.Run())
	var generated struct {
		Secrets []struct{ Files []string } `yaml:"secretGenerator"`
	}
	must(t, yaml.Unmarshal([]byte(kustomization), &generated))
	for _, name := range generated.Secrets[0].Files {
		must(t, os.Chmod(filepath.Join(dir, name), 0o440))
		must(t, os.Symlink(filepath.Join(dir, name), filepath.Join(p.volumes["certs"], filepath.Base(name))))
	}
	return p
}

// command returns the image's binary, as it would be run in the container.
func (p *pod) command(args ...string) *exec.Cmd {
	pairs := []string{"$(POD)", "genoa-0"}
	for _, mount := range p.Mounts {
		pairs = append(pairs, mount.Path, p.volumes[mount.Name])
	}
	inside := strings.NewReplacer(pairs...)
	command := exec.Command(labtest.Binary(p.t))
	for _, arg := range args {
		command.Args = append(command.Args, inside.Replace(arg))
	}
	command.Env = []string{raceOptions, "SHAPESHIFT_ADMIN=" + p.admin}
	for _, variable := range p.Env {
		command.Env = append(command.Env, variable.Name+"="+inside.Replace(variable.Value))
	}
	return command
}

func (p *pod) exec(args ...string) error {
	if output, err := p.command(args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", args, err, output)
	}
	return nil
}

func (p *pod) probe(probe execProbe) error { return p.exec(probe.Exec.Command[1:]...) }

// start changes only the log's format and the addresses, since the pods' names do not resolve here.
func (p *pod) start(peer string) *process {
	command := p.command(p.Args...)
	command.Args = append(command.Args, "--log-format=text", "--listen-client="+labtest.Address(p.t),
		"--listen-admin="+p.admin, "--listen-peer="+peer, "--advertise-peer="+peer, "--join="+peer)
	return startCommand(p.t, command)
}

func TestTheKubernetesManifestsStartANodeThatPassesItsProbes(t *testing.T) {
	t.Parallel()
	p, peer := newPod(t), labtest.Address(t)
	node := p.start(peer).waiting()

	t.Log("a node that waits for init is not restarted, and gets no clients")
	must(t, p.probe(p.Startup))
	must(t, p.probe(p.Liveness))
	if p.probe(p.Readiness) == nil {
		t.Error("it is ready without a cluster")
	}
	must(t, p.exec("init", "--sites", "genoa"))
	eventually(t, func() error { return p.probe(p.Readiness) })
	if status := node.end(syscall.SIGTERM); status != 0 || p.probe(p.Liveness) == nil {
		t.Errorf("it exited with %d, or still passes its liveness probe", status)
	}

	t.Log("the note outlives the data volume, so init founds no second cluster")
	must(t, os.RemoveAll(p.volumes["data"]))
	p.start(peer)
	eventually(t, func() error { return p.probe(p.Liveness) })
	if err := p.exec("init", "--sites", "genoa"); err == nil || !strings.Contains(err.Error(), "--replace") {
		t.Errorf("init: %v", err)
	}
}
