# A cluster with TLS, in the namespace weft. It needs Kubernetes 1.28. docs/deployment.md has the commands that go with it.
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
    - {name: kafka, port: 9092}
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
  # As many as the secret has nodes. Drain the last one before you lower this.
  replicas: 3
  # Pod weft-N is node N.
  ordinals: {start: 1}
  # After a full stop, the root starts only when it has heard from every voter.
  podManagementPolicy: Parallel
  # A rolling update would take a pod while another is down, since it ignores the disruption budget. Use restart-pods.
  updateStrategy: {type: OnDelete}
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
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: weft}
      containers:
        - name: weft
          image: weft:0.7.0
          # A pod only ever runs its node. With an empty volume it gets its state from the others, or waits.
          command: [bash, -ec, 'exec weft node --config /etc/weft/node.conf ${ZONE:+--set "rack=$ZONE"}']
          env:
            - name: NODE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            # Copies and votes spread over racks. Before Kubernetes 1.35 a pod has no such label, and the node's file decides.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: WEFT_LISTEN, value: "0.0.0.0:7400"}
            - {name: WEFT_KAFKA_PORT, value: "9092"}
            - {name: WEFT_TLS_CERT, value: /etc/weft/node.pem}
            - {name: WEFT_TLS_KEY, value: /etc/weft/node.key}
          ports:
            - {name: weft, containerPort: 7400}
            - {name: kafka, containerPort: 9092}
          livenessProbe:
            httpGet: {path: /health, port: weft, scheme: HTTPS}
            initialDelaySeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # The disruption budget goes by this. A node that has started is not ready until its copies are back.
          readinessProbe:
            httpGet: {path: /ready, port: weft, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 1
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/weft}
            # Only its own files, so a pod that is broken into gives away one key, which can be revoked.
            - {name: settings, mountPath: /etc/weft/node.conf, subPathExpr: node-$(NODE).conf, readOnly: true}
            - {name: settings, mountPath: /etc/weft/node.pem, subPathExpr: node-$(NODE).pem, readOnly: true}
            - {name: settings, mountPath: /etc/weft/node.key, subPathExpr: node-$(NODE).key, readOnly: true}
            - {name: settings, mountPath: /etc/weft/ca.pem, subPath: ca.pem, readOnly: true}
      volumes:
        - name: settings
          secret: {secretName: weft, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
