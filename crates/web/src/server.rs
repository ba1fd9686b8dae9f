//! Taking HTTP calls. Nobody who has not shown a token can crowd out somebody who has.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use retune_net::limits::MAX_HTTP_CONNECTIONS;
use retune_net::{ClusterFile, SetupError, stranger_to_drop};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::guard::Caller;

/// For a handshake, and for each request's head.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Setup(#[from] SetupError),
    #[error("cannot use the certificate for HTTPS: {0}")]
    Certificate(String),
}

/// In PEM.
pub struct Certificate {
    pub chain: Vec<u8>,
    pub key: Vec<u8>,
}

/// Where a browser finds what is served at `address`.
pub fn url(cluster: &ClusterFile, address: impl std::fmt::Display) -> String {
    format!("{}://{address}/", if cluster.credentials.is_some() { "https" } else { "http" })
}

/// Serves in the background for as long as the process lives. With credentials it speaks HTTPS, under
/// `certificate` or else the cluster's own. Without them it keeps to loopback.
pub fn serve(
    address: &str,
    cluster: ClusterFile,
    certificate: Option<Certificate>,
) -> Result<SocketAddr, Error> {
    let failed = |reason| SetupError::Listen { address: address.into(), reason };
    let resolved = std::net::ToSocketAddrs::to_socket_addrs(address).map_err(failed)?.next();
    let resolved = resolved.ok_or_else(|| failed(std::io::ErrorKind::AddrNotAvailable.into()))?;
    if cluster.credentials.is_none() && !resolved.ip().to_canonical().is_loopback() {
        return Err(SetupError::Exposed(resolved).into());
    }
    let own = cluster.credentials.clone();
    let own = own.map(|it| Certificate { chain: it.certificate.into(), key: it.key.into() });
    let tls = match (own, certificate) {
        (Some(own), given) => Some(acceptor(given.unwrap_or(own))),
        (None, Some(_)) => Some(Err("the cluster has no credentials; see `retune init`".into())),
        (None, None) => None,
    };
    let tls = tls.transpose().map_err(|error| Error::Certificate(error.to_string()))?;

    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).thread_name("web").enable_all().build().map_err(failed)?;
    let runtime = Box::leak(Box::new(runtime));
    let mut watchers = tokio::runtime::Builder::new_multi_thread();
    let watchers =
        watchers.worker_threads(1).thread_name("web-watch").enable_all().build().map_err(failed)?;
    let watchers = Box::leak(Box::new(watchers)).handle().clone();
    let _inside = runtime.enter();
    let listen = || {
        let socket = std::net::TcpListener::bind(resolved)?;
        socket.set_nonblocking(true)?;
        Ok((socket.local_addr()?, TcpListener::from_std(socket)?))
    };
    let (address, listener) = listen().map_err(failed)?;
    runtime.spawn(accept(listener, tls, crate::routes::all(cluster, watchers)));
    Ok(address)
}

fn acceptor(certificate: Certificate) -> Result<TlsAcceptor, Box<dyn std::error::Error>> {
    let chain = CertificateDer::pem_slice_iter(&certificate.chain).collect::<Result<_, _>>()?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(&certificate.key)?)?;
    Ok(Arc::new(config).into())
}

async fn accept(listener: TcpListener, tls: Option<TlsAcceptor>, routes: Router) {
    let mut open = VecDeque::<(Arc<Caller>, JoinHandle<_>)>::new();
    loop {
        let Ok((tcp, peer)) = listener.accept().await else {
            sleep(Duration::from_millis(20)).await;
            continue;
        };
        open.retain(|(_, task)| !task.is_finished());
        if open.len() >= MAX_HTTP_CONNECTIONS {
            let strangers =
                open.iter().enumerate().filter(|(_, (caller, _))| !caller.is_known.load(Ordering::Relaxed));
            let stranger = stranger_to_drop(strangers.map(|(index, (caller, _))| (index, caller.peer)));
            let Some((_, oldest)) = stranger.and_then(|index| open.remove(index)) else { continue };
            oldest.abort();
        }
        let caller = Arc::new(Caller { peer, is_known: false.into(), seat: Default::default() });
        let routes = routes.clone().layer(Extension(caller.clone()));
        open.push_back((caller, tokio::spawn(answer(tcp, tls.clone(), routes))));
    }
}

async fn answer(tcp: TcpStream, tls: Option<TlsAcceptor>, routes: Router) -> Option<()> {
    tcp.set_nodelay(true).ok()?;
    match tls {
        Some(tls) => converse(timeout(PATIENCE, tls.accept(tcp)).await.ok()?.ok()?, routes).await,
        None => converse(tcp, routes).await,
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin + 'static, routes: Router) -> Option<()> {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(64 << 10);
    http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)).await.ok()
}
