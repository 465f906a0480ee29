# Three nodes, f = 1, in the namespace weft. docs/deployment.md has the commands that go with it.
apiVersion: v1
kind: Service
metadata: {name: weft, namespace: weft}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: weft}
  ports:
    - {name: weft, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: weft, namespace: weft}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: weft}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: weft, namespace: weft}
spec:
  serviceName: weft
  replicas: 3
  # Pod weft-N is node N. This needs Kubernetes 1.27.
  ordinals: {start: 1}
  # After a full stop, the root starts only when it has heard from every voter.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app: weft}
  template:
    metadata:
      labels: {app: weft}
    spec:
      terminationGracePeriodSeconds: 20
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: weft}
      containers:
        - name: weft
          image: weft:0.4.0
          # A pod only ever runs its node. With an empty volume it gets its state from the others, or waits.
          command: [bash, -ec, 'exec weft node --config "/etc/weft/node-${HOSTNAME##*-}.conf"']
          env:
            - {name: WEFT_LISTEN, value: "0.0.0.0:7400"}
          ports:
            - {name: weft, containerPort: 7400}
          livenessProbe:
            httpGet: {path: /health, port: weft, scheme: HTTPS}
            initialDelaySeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: weft, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/weft}
            - {name: settings, mountPath: /etc/weft, readOnly: true}
      volumes:
        - name: settings
          secret: {secretName: weft, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
