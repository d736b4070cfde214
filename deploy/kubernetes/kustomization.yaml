# One site of three nodes. For each other site, copy this directory with its certs/, and replace "genoa" here and in
# site.yaml. settings.yaml is the same in every site.
#
#   shapeshift certs --dir certs --node genoa-0,genoa-1,genoa-2 --hosts genoa-client.shapeshift.svc.cluster.local,'*.genoa.shapeshift.svc.cluster.local'
#   kubectl create namespace shapeshift
#   kubectl apply -k .
#
# No pod is ready until you have founded the cluster. Do that once, when the pods of every site are running:
#
#   kubectl -n shapeshift exec genoa-0 -- /shapeshift init --sites genoa,rotterdam,newark
#
# Every pod must resolve the names of the other sites' pods, such as newark-0.newark.shapeshift.svc.cluster.local, and
# reach their port 2380. Between Kubernetes clusters, that takes routed pod addresses, and DNS that forwards
# SITE.shapeshift.svc.cluster.local to that site's cluster.
#
# The tests start a node from these files, and run its probes. The API server and controllers of Kubernetes 1.34 have accepted
# them, under the "restricted" Pod Security Standard. No kubelet has run them, so volumes, DNS and rollouts are untried.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: shapeshift
resources: [site.yaml]

images:
  - name: shapeshift
    newName: registry.example.com/shapeshift # built from ../Dockerfile
    newTag: your-tag

configMapGenerator: # a change restarts the pods, one at a time
  - name: settings
    files: [settings.yaml]

secretGenerator:
  - name: genoa-certs
    options: {disableNameSuffixHash: true} # nodes load renewed certificates without a restart
    files: # never ca.key, with which anybody can make a certificate
      - certs/ca.crt
      - certs/genoa-0.crt
      - certs/genoa-0.key
      - certs/genoa-1.crt
      - certs/genoa-1.key
      - certs/genoa-2.crt
      - certs/genoa-2.key
