# Three machines in the namespace `rightlink`, which must allow a `hostPath` for /dev/shm. Set the image and the sizes, and run:
#
#     rightlink cert init
#     rightlink cert issue machines --role machine --host '*.rightlink.rightlink.svc'
#     kubectl create namespace rightlink
#     kubectl -n rightlink create secret generic rightlink-tls --from-file rightlink-certs/machines
#     kubectl apply -f deploy/kubernetes.yml
#     kubectl -n rightlink exec rightlink-0 -- sh -c 'rightlink init --cluster "$RIGHTLINK_JOIN"'    # once all three run
#
# Put the address that `init` prints in RIGHTLINK_JOIN. The pods name no zones, and share one certificate, so none can be
# revoked alone. To grow, raise `replicas`. To shrink, drain the last pod, lower `replicas`, and delete its two claims.
# A pod that moves to another host has rebooted, so move one at a time, as the disruption budget does.
#
# A change of the template restarts nothing. Evict each pod in turn, which the budget refuses until the others are ready:
#
#     for pod in $(kubectl -n rightlink get pods -l app=rightlink -o jsonpath='{.items[*].metadata.name}'); do
#       until printf '{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":"%s"}}' "$pod" |
#         kubectl create --raw "/api/v1/namespaces/rightlink/pods/$pod/eviction" -f -; do sleep 5; done
#     done

apiVersion: v1
kind: Service
metadata: { name: rightlink, namespace: rightlink }
spec:
  clusterIP: None
  # A machine becomes ready only once the others can reach it.
  publishNotReadyAddresses: true
  selector: { app: rightlink }
  ports: [{ name: rightlink, port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: rightlink, namespace: rightlink }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: rightlink } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: rightlink, namespace: rightlink }
spec:
  replicas: 3
  serviceName: rightlink
  # No machine is ready alone, so they must start together.
  podManagementPolicy: Parallel
  # A rolling update ignores the budget, and would stop a second machine while one is down.
  updateStrategy: { type: OnDelete }
  minReadySeconds: 10
  selector: { matchLabels: { app: rightlink } }
  template:
    metadata: { labels: { app: rightlink } }
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: rightlink } } }
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: { runAsUser: 740, runAsGroup: 740, fsGroup: 740, fsGroupChangePolicy: OnRootMismatch }
      initContainers:
        # The host's directory belongs to root, and a node keeps its mark only in one that nobody else can write to.
        - name: marks
          image: &image rightlink:0.1.0
          command: [install, -d, -m, "700", -o, "740", /dev/shm/rightlink-740]
          securityContext: { runAsUser: 0 }
          volumeMounts: [{ name: marks, mountPath: /dev/shm }]
      containers:
        - name: rightlink
          image: *image
          # A drained node exits with 0. If its container ended too, it would be started again and join as a new machine.
          command:
            - sh
            - -c
            - |
              trap 'kill $!; wait $!; exit $?' TERM
              rightlink node &
              wait $! || exit
              sleep infinity &
              wait
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: RIGHTLINK_LISTEN, value: "0.0.0.0:7400" }
            - { name: RIGHTLINK_ADVERTISE, value: "$(POD).rightlink.rightlink.svc:7400" }
            # Once the cluster is founded, give the address that `rightlink init` printed instead.
            - name: RIGHTLINK_JOIN
              value: rightlink-0.rightlink.rightlink.svc:7400,rightlink-1.rightlink.rightlink.svc:7400,rightlink-2.rightlink.rightlink.svc:7400
            - { name: RIGHTLINK_TLS, value: /etc/rightlink/tls }
            - { name: RIGHTLINK_CACHE_MB, value: "4096" }
            - { name: RIGHTLINK_LOG_JSON, value: "true" }
          ports: [{ name: rightlink, containerPort: 7400 }]
          resources:
            requests: { cpu: "4", memory: 8Gi }
            # The node sizes its threads by this limit. Without one it counts all the host's cores, and keeps those shards for good.
            limits: { cpu: "4", memory: 8Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          readinessProbe:
            timeoutSeconds: 5
            exec:
              command:
                - sh
                - -c
                - cd "$RIGHTLINK_TLS" && curl -fsS --cacert ca.pem --cert cert.pem --key key.pem --connect-to ::127.0.0.1:7400 "https://$RIGHTLINK_ADVERTISE/readyz"
          volumeMounts:
            - { name: data, mountPath: /var/lib/rightlink }
            - { name: watermark, mountPath: /var/lib/rightlink-watermark }
            - { name: marks, mountPath: /dev/shm }
            - { name: tls, mountPath: /etc/rightlink/tls, readOnly: true }
      volumes:
        # The mark must outlive the pod, and not a reboot. With an emptyDir, every new pod would count as a reboot.
        - { name: marks, hostPath: { path: /dev/shm/rightlink, type: DirectoryOrCreate } }
        - { name: tls, secret: { secretName: rightlink-tls, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Ti } } }
    # This shows that the data's volume is not an old copy. Never restore it from a snapshot.
    - metadata: { name: watermark }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
