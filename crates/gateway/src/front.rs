//! The checks that every request passes, in their order, and who answers it then.
//!
//! They are one function, and the store's calls bypass the router. As layers of that router, each cloned and boxed all the
//! layers beneath it for every call.

use std::mem::take;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::response::Response;
use rightlink_client::Binding;
use rightlink_server::Naming;
use tonic::codegen::Service;

use crate::browsers::{self, Hosts};
use crate::refusal::Refusal;
use crate::{cluster, grpc};

pub struct Front {
    pub hosts: Hosts,
    pub cluster: Binding,
    pub naming: Arc<Naming>,
    /// See [`Options::requires_cluster_id`](crate::Options::requires_cluster_id).
    pub requires_cluster_id: bool,
    /// Everything but the store's own calls.
    pub router: Router,
}

impl Front {
    /// Takes the request from its place. If it were passed by value, each future below would have room for two copies.
    pub async fn answer(&self, request: &mut Request) -> Response {
        let (is_call, is_repeat) = (grpc::is_call(request), grpc::is_repeated_write(request));
        let checked = browsers::check(request, &self.hosts).map_err(Refusal::CrossSite);
        let mut response = match checked.and_then(|()| cluster::refuse_another(request, &self.cluster)) {
            Ok(()) => cluster::name_in(self.route(request).await, &self.cluster),
            Err(refusal) => refusal.answer(request),
        };
        if !is_call {
            browsers::guard(&mut response);
        }
        if is_repeat { grpc::withdraw_refusal(response) } else { response }
    }

    async fn route(&self, request: &mut Request) -> Response {
        if !grpc::is_for_store(request) {
            let Ok(response) = self.router.clone().call(take(request)).await;
            response
        } else if !grpc::is_call(request) {
            grpc::not_a_call()
        } else if let Err(refusal) = cluster::require_name(request, &self.naming, self.requires_cluster_id) {
            refusal.answer(request)
        } else {
            grpc::call_store(request).await
        }
    }
}
