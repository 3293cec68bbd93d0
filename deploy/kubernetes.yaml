# A gitfleet cluster in the current namespace. docs/operations.md has the steps.
# Edit the image, the storage class and the sizes.
apiVersion: v1
kind: Service
metadata:
  name: gitfleet
spec:
  selector: {app.kubernetes.io/name: gitfleet}
  ports:
    - {name: http, port: 8400, targetPort: http}
---
apiVersion: v1
kind: Service
metadata:
  name: gitfleet-peers
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: gitfleet}
  ports:
    - {name: peer, port: 8401, targetPort: peer}
    - {name: monitor, port: 8402, targetPort: monitor}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gitfleet
spec:
  serviceName: gitfleet-peers
  # With four nodes, the cluster restores three copies by itself after it loses one.
  replicas: 4
  # No node becomes ready alone, so an ordered start would never finish.
  podManagementPolicy: Parallel
  # This lets a restarted node copy the packs that it missed before the next one stops.
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: gitfleet}
  template:
    metadata:
      labels: {app.kubernetes.io/name: gitfleet}
    spec:
      # This exceeds --shutdown-delay plus --shutdown-timeout.
      terminationGracePeriodSeconds: 100
      # The variables of a service named gitfleet would share the prefix of the node's settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 8400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: gitfleet}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # DoNotSchedule would exclude every machine without a zone label.
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: gitfleet}
      containers:
        - name: gitfleet
          image: registry.example.com/gitfleet:VERSION
          args:
            - node
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --advertise=$(POD_NAME).gitfleet-peers:8401
            - --seeds=gitfleet-0.gitfleet-peers:8401,gitfleet-1.gitfleet-peers:8401,gitfleet-2.gitfleet-peers:8401
            - --monitor-listen=:8402
            # The removal of an endpoint takes some seconds to reach every machine.
            - --shutdown-delay=10s
            # A restarted pod waits for its volume, and for its name to expire from DNS caches.
            - --grace-period=3m
            # An unprivileged container cannot create cgroups.
            - --cgroup=off
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # From Kubernetes 1.35, a pod gets this label from its machine.
            - name: POD_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            # Without a CPU limit, the node would size itself for the whole machine.
            - name: GITFLEET_CPUS
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
          ports:
            - {name: http, containerPort: 8400}
            - {name: peer, containerPort: 8401}
            - {name: monitor, containerPort: 8402}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          # A node replays its log before it listens.
          startupProbe:
            httpGet: {path: /healthz, port: monitor}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: monitor}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 1
            failureThreshold: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/gitfleet}
            - {name: secret, mountPath: /etc/gitfleet, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: gitfleet}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        # storageClassName: local-ssd
        resources:
          requests: {storage: 200Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gitfleet
spec:
  # A shard needs two of its three replicas.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: gitfleet}
