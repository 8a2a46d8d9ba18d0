//! gRPC's standard health checks.

use std::time::Duration;

use futures_util::stream::{self, BoxStream, StreamExt};
use tonic::metadata::MetadataValue;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use super::proto::store_server::SERVICE_NAME;
use crate::gateway::Store;
use crate::member::Member;

const WATCH_PERIOD: Duration = Duration::from_secs(1);
/// Tells a caller that a response without the checksum that it has asked for is damaged.
const SENDS_CHECKSUMS: &str = "rightlink-checksums";

/// Worked out when asked, so that nothing runs for it on a machine that nobody watches.
async fn status(store: &Store, service: &str) -> ServingStatus {
    if !["", SERVICE_NAME].contains(&service) {
        return ServingStatus::ServiceUnknown;
    }
    let is_serving = match &store.proxy {
        Some(proxy) => proxy.status().is_ready,
        None => matches!(Member::ask(store).await, Ok(Some(_))),
    };
    if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing }
}

#[tonic::async_trait]
impl Health for Store {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match status(self, &request.get_ref().service).await {
            ServingStatus::ServiceUnknown => {
                Err(Status::not_found(format!("the only service is {SERVICE_NAME}")))
            }
            status => {
                let mut response = Response::new(HealthCheckResponse { status: status.into() });
                response.metadata_mut().insert(SENDS_CHECKSUMS, MetadataValue::from_static("true"));
                Ok(response)
            }
        }
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let unreported = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(unreported, async |(store, service, reported)| {
            loop {
                let status = status(&store, &service).await;
                if Some(status) != reported {
                    let response = HealthCheckResponse { status: status.into() };
                    return Some((Ok(response), (store, service, Some(status))));
                }
                tokio::time::sleep(WATCH_PERIOD).await;
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}
