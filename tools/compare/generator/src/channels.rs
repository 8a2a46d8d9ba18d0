//! gRPC connections that share the calls between them.

use std::num::NonZeroUsize;

use anyhow::{Context, Result};
use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

use crate::pool::Pool;

pub struct Channels(Pool<Grpc<Channel>>);

impl Channels {
    pub async fn connect(servers: &[String], channels_each: NonZeroUsize) -> Result<Channels> {
        let mut channels = Vec::new();
        for server in servers.iter().cycle().take(servers.len() * channels_each.get()) {
            channels.push(Grpc::new(Endpoint::from_shared(format!("http://{server}"))?.connect().await?));
        }
        Ok(Channels(Pool::new(channels)))
    }

    /// All the responses to one request.
    pub async fn stream<R>(&self, method: &'static str, request: impl Message + 'static) -> Result<Vec<R>>
    where
        R: Message + Default + 'static,
    {
        let held = self.0.least_busy();
        let mut channel = Grpc::clone(&held);
        channel.ready().await?;
        let (request, method) = (tonic::Request::new(request), PathAndQuery::from_static(method));
        let mut stream = channel.server_streaming(request, method, ProstCodec::default()).await?.into_inner();
        let mut responses = Vec::new();
        while let Some(response) = stream.message().await? {
            responses.push(response);
        }
        Ok(responses)
    }

    pub async fn call<R>(&self, method: &'static str, request: impl Message + 'static) -> Result<R>
    where
        R: Message + Default + 'static,
    {
        self.stream(method, request).await?.pop().context("the call ended with no response")
    }
}
