# A standing cluster. docs/deploying.md makes the ConfigMap and the Secret that it needs.
apiVersion: v1
kind: Service
metadata:
  name: elastic-cp
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: elastic-cp}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: elastic-cp
spec:
  # Kubernetes cannot tell when the copies are whole again. Drain a machine with elastic-cp, then delete its pod.
  maxUnavailable: 0
  selector:
    matchLabels: {app: elastic-cp}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: elastic-cp
spec:
  serviceName: elastic-cp
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: elastic-cp}
  template:
    metadata:
      labels: {app: elastic-cp}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        # A pod counts as a machine, so two on one host could hold both copies of a file.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: elastic-cp}
      containers:
        - name: node
          image: elastic-cp
          # The image's own working folder is on the read-only root.
          workingDir: /tmp
          args:
            - node
            - --cluster=/etc/elastic-cp/cluster.json
            - --data-dir=/var/lib/elastic-cp/data
            - --address=$(POD_IP)
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - {name: XDG_STATE_HOME, value: /var/lib/elastic-cp-state}
          resources:
            limits: {cpu: "8", memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/elastic-cp/cluster.json, subPath: cluster.json, readOnly: true}
            - {name: keys, mountPath: /etc/elastic-cp/cluster.keys, readOnly: true}
            - {name: data, mountPath: /var/lib/elastic-cp}
            - {name: state, mountPath: /var/lib/elastic-cp-state}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: cluster
          configMap: {name: elastic-cp}
        - name: keys
          secret: {secretName: elastic-cp, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
    # The pod's record of its disks, by which it tells a lost data volume from a first start.
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: elastic-cp-gateway
spec:
  selector: {app: elastic-cp-gateway}
  ports:
    - {name: https, port: 7391}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: elastic-cp-gateway
spec:
  replicas: 2
  selector:
    matchLabels: {app: elastic-cp-gateway}
  template:
    metadata:
      labels: {app: elastic-cp-gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
        fsGroup: 7400
      containers:
        - name: gateway
          image: elastic-cp
          workingDir: /tmp
          # It has the cluster's certificate, so clients need authority.pem. Or mount your own, and add --certificate.
          args: [serve, --listen=0.0.0.0, --audit=/dev/stdout]
          env:
            - {name: ELASTIC_CP_CLUSTER, value: /etc/elastic-cp/cluster.json}
          readinessProbe:
            tcpSocket: {port: 7391}
          resources:
            limits: {cpu: "2", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/elastic-cp/cluster.json, subPath: cluster.json, readOnly: true}
            - {name: keys, mountPath: /etc/elastic-cp/cluster.keys, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: cluster
          configMap: {name: elastic-cp}
        - name: keys
          secret: {secretName: elastic-cp, defaultMode: 0440}
        # Uploads and exports pass through it.
        - name: tmp
          emptyDir: {}
