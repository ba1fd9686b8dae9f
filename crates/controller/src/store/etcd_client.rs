//! Calls to etcd. Each has a time limit, and after any failure the next goes to another member on a fresh
//! connection, so a dead or frozen member costs one time limit.

use std::collections::BTreeSet;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use prost::Message;
use tonic::client::Grpc;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity, Uri};
use tonic::{Code, Request, Status};

use super::StoreError;
use super::etcd_messages::{
    Answer, Compaction, Found, Keys, Member, MemberId, MemberList, NewMember, Outcome, Transaction,
};

const TIME_LIMIT: Duration = Duration::from_secs(1);
const MAX_TIME_LIMIT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub struct EtcdAccess {
    /// Each member's `host:port` or URL.
    pub members: Vec<String>,
    pub tls: Option<EtcdTls>,
}

impl EtcdAccess {
    pub(super) fn only(&self, url: &str) -> EtcdAccess {
        EtcdAccess { members: vec![url.into()], tls: self.tls.clone() }
    }

    /// An address that is listed with and without TLS counts once.
    pub(super) fn address_count(&self) -> usize {
        BTreeSet::from_iter(self.members.iter().map(|url| without_scheme(url))).len()
    }

    /// Our addresses, and any others that `members` advertise, unless those would do without our TLS.
    pub(super) fn urls_with(&self, members: &[Member]) -> BTreeSet<String> {
        let is_new = |url: &str| self.members.iter().all(|ours| without_scheme(ours) != without_scheme(url));
        let advertised = members.iter().flat_map(|member| &member.client_urls);
        let usable =
            advertised.filter(|url| is_new(url) && (self.tls.is_none() || url.starts_with("https://")));
        usable.chain(&self.members).cloned().collect()
    }
}

pub fn without_scheme(url: &str) -> &str {
    url.split_once("://").map_or(url, |(_, address)| address)
}

/// All in PEM.
#[derive(Clone, Debug)]
pub struct EtcdTls {
    pub authority: Vec<u8>,
    pub certificate: Vec<u8>,
    pub key: Vec<u8>,
}

#[derive(Clone)]
pub struct EtcdClient {
    /// The one in use comes first.
    members: Vec<Endpoint>,
    channel: Option<Channel>,
    failures_in_a_row: usize,
}

impl EtcdClient {
    pub fn new(access: &EtcdAccess) -> Result<EtcdClient, StoreError> {
        let members = access.members.iter().map(|member| {
            endpoint(member, access.tls.as_ref())
                .map_err(|error| StoreError::Etcd(format!("{member}: {error}")))
        });
        let members: Vec<_> = members.collect::<Result<_, _>>()?;
        if members.is_empty() {
            return Err(StoreError::Etcd("name at least one member".into()));
        }
        Ok(EtcdClient { members, channel: None, failures_in_a_row: 0 })
    }

    pub fn use_next_member(&mut self) {
        self.channel = None;
        self.members.rotate_left(1);
    }

    pub async fn read(&mut self, keys: Keys) -> Result<Found, Status> {
        self.call("/etcdserverpb.KV/Range", keys).await
    }

    /// For a read that holds up nothing else. A failure is not logged.
    pub async fn read_patiently(&mut self, keys: Keys) -> Result<Found, Status> {
        self.attempt_within(MAX_TIME_LIMIT, "/etcdserverpb.KV/Range", keys).await
    }

    pub async fn transact(&mut self, transaction: Transaction) -> Result<Outcome, Status> {
        self.call("/etcdserverpb.KV/Txn", transaction).await
    }

    /// If this fails, the next time covers it.
    pub async fn compact(&mut self, revision: i64) {
        let answer: Result<(), _> = self.attempt("/etcdserverpb.KV/Compact", Compaction { revision }).await;
        if answer.is_err_and(|status| status.code() != Code::OutOfRange) {
            self.use_next_member();
        }
    }

    pub async fn members(&mut self) -> Result<Vec<Member>, Status> {
        self.call("/etcdserverpb.Cluster/MemberList", ()).await.map(|list: MemberList| list.members)
    }

    pub async fn remove_member(&mut self, id: u64) -> Result<(), Status> {
        self.call("/etcdserverpb.Cluster/MemberRemove", MemberId { id }).await
    }

    pub async fn add_learner(&mut self, peer_urls: Vec<String>) -> Result<(), Status> {
        self.call("/etcdserverpb.Cluster/MemberAdd", NewMember { peer_urls, is_learner: true }).await
    }

    pub async fn promote_member(&mut self, id: u64) -> Result<(), Status> {
        self.call("/etcdserverpb.Cluster/MemberPromote", MemberId { id }).await
    }

    /// Of the member that answers. This is a probe, so a failure is not logged.
    pub async fn member_id(&mut self) -> Result<u64, Status> {
        self.attempt("/etcdserverpb.Maintenance/Status", ()).await.map(|it: Answer| it.header.member_id)
    }

    /// Succeeds if the member that answers has a leader. This is a probe too.
    pub async fn probe_leader(&mut self) -> Result<(), Status> {
        self.attempt("/etcdserverpb.KV/Range", Keys::one("retune")).await.map(|_: Found| ())
    }

    async fn call<A, B>(&mut self, method: &'static str, request: A) -> Result<B, Status>
    where
        A: Message + 'static,
        B: Message + Default + 'static,
    {
        let answer = self.attempt(method, request).await;
        match &answer {
            Ok(_) => self.failures_in_a_row = 0,
            Err(status) => {
                if self.failures_in_a_row < self.members.len() {
                    tracing::warn!(member = %self.members[0].uri(), reason = status.message(), "etcd failed");
                }
                self.failures_in_a_row += 1;
                self.use_next_member();
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
        answer
    }

    async fn attempt<A, B>(&mut self, method: &'static str, request: A) -> Result<B, Status>
    where
        A: Message + 'static,
        B: Message + Default + 'static,
    {
        // If every member has failed several times they may all be merely slow.
        let rounds = self.failures_in_a_row / (4 * self.members.len());
        self.attempt_within(MAX_TIME_LIMIT.min(TIME_LIMIT * (1 + rounds as u32)), method, request).await
    }

    async fn attempt_within<A, B>(
        &mut self,
        limit: Duration,
        method: &'static str,
        request: A,
    ) -> Result<B, Status>
    where
        A: Message + 'static,
        B: Message + Default + 'static,
    {
        let channel = self.channel.get_or_insert_with(|| connect_lazily(&self.members[0]));
        let mut grpc = Grpc::new(channel.clone()).max_decoding_message_size(usize::MAX);
        let call = async {
            grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
            let path = PathAndQuery::from_static(method);
            grpc.unary(Request::new(request), path, tonic_prost::ProstCodec::default()).await
        };
        let answer = tokio::time::timeout(limit, call).await;
        answer.map_err(|_| Status::deadline_exceeded("no answer in time"))?.map(tonic::Response::into_inner)
    }
}

/// With our own connector, since tonic's would begin a slow look-up anew within each time limit.
fn connect_lazily(member: &Endpoint) -> Channel {
    // This is the address that tonic gives to any Unix socket.
    if member.uri() == "http://tonic" {
        return member.connect_lazy();
    }
    member.connect_with_connector_lazy(tower::service_fn(async |uri: Uri| {
        let port = uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
        let tcp = retune_net::connect(&format!("{}:{port}", uri.host().unwrap_or_default())).await?;
        tcp.set_nodelay(true).map(|()| TokioIo::new(tcp))
    }))
}

fn endpoint(member: &str, tls: Option<&EtcdTls>) -> Result<Endpoint, tonic::transport::Error> {
    let scheme = if tls.is_some() { "https" } else { "http" };
    let url = if member.contains("://") { member.into() } else { format!("{scheme}://{member}") };
    let endpoint = Endpoint::from_shared(url)?;
    let Some(tls) = tls else { return Ok(endpoint) };
    let config = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(&tls.authority))
        .identity(Identity::from_pem(&tls.certificate, &tls.key));
    endpoint.tls_config(config)
}
