# Three coordinators that are workers too, and the template of the workers that the leader adds.
# It needs Kubernetes 1.31, the namespace "ebb", the image "ebb", and two secrets.
# See docs/guide/deployment.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: ebb
data:
  ebb.yaml: |
    coordinators:
      1: ebb-1.ebb:7400
      2: ebb-2.ebb:7400
      3: ebb-3.ebb:7400
    worker-port: 7401
    bind: 0.0.0.0
    credentials: /etc/ebb/credentials
    data: /var/lib/ebb
    store: s3://BUCKET/fleet
    pipeline: fleet
    max-workers: 12
    # As requested below. Without a CPU limit, a pod sees all cores of its machine.
    cores: 1
    kubernetes-template: ebb-worker
---
apiVersion: v1
kind: Service
metadata:
  name: ebb
spec:
  clusterIP: None
  # Nodes must reach each other in order to become ready, and while they drain.
  publishNotReadyAddresses: true
  selector: {app: ebb}
  ports:
    - {name: kafka, port: 9092}
    - {name: http, port: 8080}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: ebb-coordinator
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: ebb-coordinator
rules:
  - {apiGroups: [""], resources: [pods, persistentvolumeclaims], verbs: [create, get, list, delete]}
  - {apiGroups: [""], resources: [podtemplates], resourceNames: [ebb-worker], verbs: [get]}
  - {apiGroups: [policy], resources: [poddisruptionbudgets], resourceNames: [ebb-worker], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: ebb-coordinator
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: ebb-coordinator}
subjects:
  - {kind: ServiceAccount, name: ebb-coordinator}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: ebb-worker
---
# Each pod reads the zone of its machine, so that a log's copies are in different zones.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: ebb-zone-reader
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: ebb-zone-reader
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: ebb-zone-reader}
subjects:
  - {kind: ServiceAccount, namespace: ebb, name: ebb-coordinator}
  - {kind: ServiceAccount, namespace: ebb, name: ebb-worker}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ebb-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: ebb, role: coordinator}
---
# It has the name of the PodTemplate. The leader keeps minAvailable at one below the worker count.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ebb-worker
spec:
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: ebb, role: worker}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ebb
spec:
  serviceName: ebb
  replicas: 3
  ordinals: {start: 1}
  # No coordinator is ready until all have started.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would delete a pod while another is down.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: ebb, role: coordinator}
  template:
    metadata:
      labels: {app: ebb, role: coordinator}
    spec:
      serviceAccountName: ebb-coordinator
      terminationGracePeriodSeconds: 130
      securityContext: {runAsNonRoot: true, fsGroup: 7400}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: ebb, role: coordinator}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector:
                  matchLabels: {app: ebb, role: coordinator}
      containers:
        - name: ebb
          image: ebb
          args:
            - node
            - --config=/etc/ebb/config/ebb.yaml
            - --roles=worker,coordinator
            - --id=$(EBB_NODE_ID)
            - --advertise=ebb-$(EBB_NODE_ID).ebb
            - --kubernetes-node=$(MACHINE_NAME)
          env:
            - name: MACHINE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: EBB_NODE_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          envFrom:
            - secretRef: {name: ebb-store}
          resources:
            requests: {cpu: 1, memory: 4Gi}
            limits: {memory: 4Gi}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 8080, path: /health}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 8080, path: /ready}
            periodSeconds: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/ebb}
            - {name: config, mountPath: /etc/ebb/config}
            - {name: credentials, mountPath: /etc/ebb/credentials}
      volumes:
        - {name: config, configMap: {name: ebb}}
        - {name: credentials, secret: {secretName: ebb-credentials, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: v1
kind: PodTemplate
metadata:
  name: ebb-worker
template:
  metadata:
    labels: {app: ebb, role: worker}
    # Cluster Autoscaler does not know that the leader creates an evicted pod again.
    annotations: {cluster-autoscaler.kubernetes.io/safe-to-evict: "true"}
  spec:
    subdomain: ebb
    serviceAccountName: ebb-worker
    terminationGracePeriodSeconds: 130
    securityContext: {runAsNonRoot: true, fsGroup: 7400}
    topologySpreadConstraints:
      - topologyKey: topology.kubernetes.io/zone
        maxSkew: 1
        whenUnsatisfiable: ScheduleAnyway
        labelSelector:
          matchLabels: {app: ebb}
      - topologyKey: kubernetes.io/hostname
        maxSkew: 1
        whenUnsatisfiable: ScheduleAnyway
        labelSelector:
          matchLabels: {app: ebb}
    containers:
      - name: ebb
        image: ebb
        # The leader sets EBB_NODE_ID, and the pod's name and hostname.
        args:
          - node
          - --config=/etc/ebb/config/ebb.yaml
          - --id=$(EBB_NODE_ID)
          # Ids have no upper limit, and a certificate's wildcard needs the long form of the name.
          - --advertise=ebb-worker-$(EBB_NODE_ID).ebb.$(NAMESPACE).svc
          - --kubernetes-node=$(MACHINE_NAME)
        env:
          - name: NAMESPACE
            valueFrom:
              fieldRef: {fieldPath: metadata.namespace}
          - name: MACHINE_NAME
            valueFrom:
              fieldRef: {fieldPath: spec.nodeName}
        envFrom:
          - secretRef: {name: ebb-store}
        resources:
          requests: {cpu: 1, memory: 4Gi}
          limits: {memory: 4Gi}
        livenessProbe:
          httpGet: {scheme: HTTPS, port: 8080, path: /health}
          timeoutSeconds: 6
        readinessProbe:
          httpGet: {scheme: HTTPS, port: 8080, path: /ready}
          periodSeconds: 2
        volumeMounts:
          - {name: data, mountPath: /var/lib/ebb}
          - {name: config, mountPath: /etc/ebb/config}
          - {name: credentials, mountPath: /etc/ebb/credentials}
    volumes:
      # The leader creates this claim itself, and keeps it until it releases the worker.
      - name: data
        ephemeral:
          volumeClaimTemplate:
            metadata:
              labels: {app: ebb, role: worker}
            spec:
              accessModes: [ReadWriteOnce]
              resources:
                requests: {storage: 20Gi}
      - {name: config, configMap: {name: ebb}}
      - {name: credentials, secret: {secretName: ebb-credentials, defaultMode: 0440}}
