package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"sigs.k8s.io/yaml"
)

const chart = "../deploy/helm/sluice"

// rendered is the objects of a Helm release.
type rendered struct {
	groups      []apps.StatefulSet
	deployments []apps.Deployment
	services    []core.Service
	budgets     []policy.PodDisruptionBudget
	configMaps  []core.ConfigMap
	jobs        []batch.CronJob
	alerts      string
}

// render lints the chart, and refuses any field that Kubernetes does not have.
func render(t *testing.T, values string) (r rendered) {
	var out []byte
	for _, args := range [][]string{{"lint", "--strict"}, {"template", "sluice"}} {
		var err error
		out, err = exec.Command("../bin/helm", append(args, chart, "--namespace=sluice", "--kube-version=1.30.0", "--set", values)...).CombinedOutput()
		if err != nil {
			t.Fatalf("bin/helm, which `make test-deploy` installs: %v: %s", err, out)
		}
	}
	for document := range strings.SplitSeq(string(out), "\n---\n") {
		var head struct{ Kind string }
		must(t, yaml.Unmarshal([]byte(document), &head))
		switch head.Kind {
		case "StatefulSet":
			decode(t, document, &r.groups)
		case "Deployment":
			decode(t, document, &r.deployments)
		case "Service":
			decode(t, document, &r.services)
		case "PodDisruptionBudget":
			decode(t, document, &r.budgets)
		case "ConfigMap":
			decode(t, document, &r.configMaps)
		case "CronJob":
			decode(t, document, &r.jobs)
		case "PrometheusRule":
			r.alerts = document
		case "ServiceMonitor": // which is not Kubernetes' own
		default:
			t.Fatalf("nothing checks this:\n%s", document)
		}
	}
	return r
}

func decode[T any](t *testing.T, document string, all *[]T) {
	var object T
	must(t, yaml.UnmarshalStrict([]byte(document), &object))
	*all = append(*all, object)
}

func TestTheChartNeverHasAReplicaWaitForAPeerThatWaitsForIt(t *testing.T) {
	r := render(t, "cluster=prod,homes=2,config=[runtime],monitoring.tokenSecret=viewer,gateway.env[0].name=KEY,replica.storageClassName=fast")
	if len(r.groups) != 3 || len(r.configMaps) != 2 {
		t.Fatalf("there are %d groups and %d ConfigMaps", len(r.groups), len(r.configMaps))
	}
	for _, group := range r.groups {
		pod := labels.Set(group.Spec.Template.Labels)
		var published, budgets int
		for _, service := range r.services {
			selects := labels.SelectorFromSet(service.Spec.Selector).Matches(pod)
			if selects && service.Name == group.Spec.ServiceName && service.Spec.ClusterIP == "None" && service.Spec.PublishNotReadyAddresses {
				published++
			} else if selects {
				t.Errorf("the Service %s sends clients to %s", service.Name, group.Name)
			}
		}
		for _, budget := range r.budgets {
			if labels.SelectorFromSet(budget.Spec.Selector.MatchLabels).Matches(pod) {
				budgets += budget.Spec.MaxUnavailable.IntValue()
			}
		}
		if published != 1 || budgets != 1 || group.Spec.PodManagementPolicy != apps.ParallelPodManagement {
			t.Errorf("%s has %d Services for its peers, a budget of %d, and the policy %q", group.Name, published, budgets, group.Spec.PodManagementPolicy)
		}
	}
}

func TestTheChartHasAlertsAndTheGatewaysOwnVolumes(t *testing.T) {
	r := render(t, "cluster=prod,monitoring.tokenSecret=viewer,gateway.extraVolumes[0].name=carrier,gateway.extraVolumes[0].secret.secretName=carrier,"+
		"gateway.extraVolumeMounts[0].name=carrier,gateway.extraVolumeMounts[0].mountPath=/carrier")
	pod := r.deployments[0].Spec.Template.Spec
	mounts := pod.Containers[0].VolumeMounts
	if pod.Volumes[len(pod.Volumes)-1].Secret.SecretName != "carrier" || mounts[len(mounts)-1].MountPath != "/carrier" {
		t.Errorf("got the volumes %v, at %v", pod.Volumes, mounts)
	}
	if !strings.Contains(r.alerts, `"alert":"SluiceNoLeader"`) || len(r.jobs) != 0 {
		t.Errorf("got %d jobs, and the alerts %s", len(r.jobs), r.alerts)
	}
}

// kubectl stands in for the guide's `kubectl --namespace NAMESPACE create secret generic NAME --from-file PATH`.
const kubectl = `kubectl() {
	test "$4" = secret || return 0
	mkdir -p "secrets/$6"
	find "$8" -type f -exec cp {} "secrets/$6" \;
}`

func TestTheChartsCommandsRunACluster(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.prepare("Kubernetes", kubectl)
	m.ca, m.token = filepath.Join(m.dir, "certs/ca.pem"), strings.TrimSpace(read(t, m.dir, "ops.token"))
	d := &deployment{
		machine: m, worker: strings.TrimSpace(read(t, m.dir, "agents.token")),
		found:     strings.Fields(guide(t, `exec sluice-replica-1 -- (.*)`)),
		foundHome: strings.Fields(guide(t, `exec sluice-home-1-1 -- (.*)`)),
		addHome:   strings.Fields(guide(t, `sluice (homes add 1 1=sluice.*)`)),
	}
	r := render(t, "cluster=prod,homes=1,backup.schedule=@hourly,backup.claim=backups")
	for _, group := range r.groups {
		members := map[string]*[]*container{"sluice-replica": &d.replicas, "sluice-home-1": &d.home}[group.Name]
		for i := range *group.Spec.Replicas {
			index := fmt.Sprint(group.Spec.Ordinals.Start + i)
			host := fmt.Sprintf("%s-%s.%s.sluice.svc", group.Name, index, group.Spec.ServiceName)
			*members = append(*members, m.fromPod(host, index, group.Spec.Template.Spec))
		}
	}
	for i := range *r.deployments[0].Spec.Replicas {
		d.gateways = append(d.gateways, m.fromPod(fmt.Sprint("gateway-", i), "", r.deployments[0].Spec.Template.Spec))
	}
	d.backup = m.fromPod("backup", "", r.jobs[0].Spec.JobTemplate.Spec.Template.Spec)
	m.checkName(d.gateways[0], "sluice.sluice.svc")
	d.live()
}

func (m *machine) fromPod(host, index string, pod core.PodSpec) *container {
	spec := pod.Containers[0]
	c := &container{host: host, mounts: map[string]string{}}
	var references []string
	for _, variable := range spec.Env {
		if from := variable.ValueFrom; from != nil && from.FieldRef.FieldPath == "metadata.labels['"+apps.PodIndexLabel+"']" {
			variable.Value = index
		}
		c.env = append(c.env, variable.Name+"="+variable.Value)
		references = append(references, "$("+variable.Name+")", variable.Value)
	}
	for _, arg := range spec.Args {
		c.args = append(c.args, strings.NewReplacer(references...).Replace(arg))
	}
	for _, mount := range spec.VolumeMounts {
		c.mounts[mount.MountPath] = filepath.Join(m.dir, "volumes", host, mount.Name)
		for _, volume := range pod.Volumes {
			if volume.Name == mount.Name && volume.Secret != nil {
				c.mounts[mount.MountPath] = filepath.Join(m.dir, "secrets", volume.Secret.SecretName)
			}
		}
	}
	if probe := spec.ReadinessProbe; probe == nil {
		return c
	} else if probe.Exec != nil {
		c.probe = probe.Exec.Command
	} else if probe.HTTPGet.Scheme == core.URISchemeHTTPS {
		c.probePath = probe.HTTPGet.Path
	}
	return c
}
