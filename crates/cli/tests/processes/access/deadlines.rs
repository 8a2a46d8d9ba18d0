//! Every entrance holds a write to its deadline, and gRPC demands one.

use prost::Message;
use rightlink_gateway::proto::{self, condition::Test, operation::Request as Asked};
use rightlink_wire::{FailureKind, Request, Response, Run, Validity};

use super::intruder::{Intruder, WebLine, failure};
use super::{get, issue, put};
use crate::support::{Cluster, assert_holds_exactly, key};

const INVALID_ARGUMENT: u8 = 3;

/// Returns the failure of each operation.
async fn batch(
    line: &WebLine,
    requests: Vec<Asked>,
    deadline: Option<proto::Deadline>,
) -> Vec<Option<proto::Failure>> {
    let operations =
        requests.into_iter().map(|request| proto::Operation { request: Some(request) }).collect();
    let request = proto::BatchRequest { operations, deadline, ..Default::default() };
    let (_, answer) = line.call("Batch", &request).await.unwrap();
    let results = proto::BatchResponse::decode(&answer[..]).unwrap().results;
    results.into_iter().map(|result| result.failure).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grpc_write_with_neither_a_deadline_nor_a_condition_is_refused() {
    let cluster = Cluster::up(1, "--secure");
    let proxy = cluster.proxy(0, Some(&issue(&cluster, "proxy", "proxy --host 127.0.0.1"))).await;
    let caller = Intruder::new(&cluster, 0, Some(&issue(&cluster, "gate", "scanner:17")));
    let (kept, mut records) = (key(17), crate::support::Records::new());
    cluster.client().await.put(kept.clone(), "kept").await.unwrap();
    records.insert(kept.clone(), "kept".into());
    for caller in [caller.clone(), caller.calling(proxy.address())] {
        let line = caller.connect_to_web().await.unwrap();
        let deadline = line.deadline(&kept).await;
        let put = proto::PutRequest { key: kept.clone(), value: "late".into(), ..Default::default() };
        let delete = proto::DeleteRequest { key: kept.clone(), ..Default::default() };
        let without_run = deadline.map(|deadline| proto::Deadline { run: 0, ..deadline });
        for deadline in [None, without_run, Some(proto::Deadline::default())] {
            let alone = proto::PutRequest { deadline, ..put.clone() };
            assert_eq!(line.call("Put", &alone).await.unwrap().0, INVALID_ARGUMENT);
            let alone = proto::DeleteRequest { deadline, ..delete.clone() };
            assert_eq!(line.call("Delete", &alone).await.unwrap().0, INVALID_ARGUMENT);
            let revised = proto::PutRequest { wants_revision: true, ..put.clone() };
            let writes = vec![Asked::Put(put.clone()), Asked::Put(revised), Asked::Delete(delete.clone())];
            for failure in batch(&line, writes, deadline).await {
                let proto::Failure { code, refused, message, .. } = failure.unwrap();
                assert!(
                    code == i32::from(INVALID_ARGUMENT) && refused && message.contains("GetStamp"),
                    "{message}"
                );
            }
        }

        let [claimed, own, shared] = [key(17), key(17), key(17)];
        let condition = Some(proto::Condition { test: Some(Test::Absent(true)) });
        let served = vec![
            Asked::Get(proto::GetRequest { key: kept.clone(), ..Default::default() }),
            Asked::PutIf(proto::PutIfRequest { key: claimed.clone(), condition, ..Default::default() }),
            Asked::Put(proto::PutRequest { key: own.clone(), deadline, ..Default::default() }),
        ];
        assert_eq!(batch(&line, served, None).await, [None, None, None]);
        let served = vec![Asked::Put(proto::PutRequest { key: shared.clone(), ..Default::default() })];
        assert_eq!(batch(&line, served, deadline).await, [None]);
        records.extend([claimed, own, shared].map(|key| (key, Default::default())));
    }
    assert_holds_exactly(&cluster, &records).await;
}

/// A reboot of all machines sets the clock back, and only its run shows that such a deadline has passed.
#[tokio::test]
async fn a_native_deadline_that_names_no_run_is_refused() {
    let cluster = Cluster::up(1, "--secure");
    let proxy = cluster.proxy(0, Some(&issue(&cluster, "proxy", "proxy --host 127.0.0.1"))).await;
    let caller = Intruder::new(&cluster, 0, Some(&issue(&cluster, "gate", "scanner:17")));
    for caller in [caller.clone(), caller.calling(proxy.address())] {
        let mut line = caller.connect().unwrap();
        let mut not_after = line.call(&get(&key(17))).unwrap().stamp;
        not_after.as_mut().unwrap().0 += 300_000;
        let validity = Validity { not_after, run: Run::UNNAMED, ..Default::default() };
        let request = Request { validity, ..Request::new(1, put(&key(17), "late")) };
        line.write(|out| request.encode_frame(out)).unwrap();
        assert_eq!(failure(&Response::decode(line.frame().unwrap()).unwrap()), Some(FailureKind::Invalid));
    }
    assert_holds_exactly(&cluster, &Default::default()).await;
}
