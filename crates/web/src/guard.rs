//! Who may ask for what. Every request passes here first, whatever its path.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CONNECTION, HOST, ORIGIN, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use retune_net::limits::MAX_HTTP_WATCHERS;
use retune_net::{Credentials, Right};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::problem::Problem;

const ON_EVERY_ANSWER: [(&str, &str); 3] = [
    ("content-security-policy", "default-src 'self'; frame-ancestors 'none'"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];

/// One connection.
pub struct Caller {
    pub peer: SocketAddr,
    /// Whether a request on it has been let in.
    pub is_known: AtomicBool,
    /// Its place among the watchers, once it has shown their token.
    pub seat: OnceLock<OwnedSemaphorePermit>,
}

pub struct Guard {
    /// None in a cluster without credentials. Digests, because they are compared in constant time.
    tokens: Option<[(Right, blake3::Hash); 2]>,
    watchers: Arc<Semaphore>,
}

impl Guard {
    pub fn new(member: Option<&Credentials>) -> Guard {
        let digest = |member: &Credentials, right| (right, blake3::hash(member.token(right).as_bytes()));
        Guard {
            tokens: member.map(|it| [Right::Watch, Right::Control].map(|right| digest(it, right))),
            watchers: Semaphore::new(MAX_HTTP_WATCHERS).into(),
        }
    }

    fn admit(&self, caller: &Caller, request: &Request) -> Result<Right, Problem> {
        let forbidden = |why: &str| Problem::new(StatusCode::FORBIDDEN, why);
        let (headers, only_looks) = (request.headers(), request.method().is_safe());
        let host = text(headers, HOST).unwrap_or_default();
        let right = match &self.tokens {
            Some(tokens) => {
                let shown = token(headers).map(|token| blake3::hash(token.as_bytes()));
                let known = tokens.iter().find(|(_, digest)| shown == Some(*digest));
                let why = "this needs the contents of the cluster's watch.token or control.token";
                known.ok_or(Problem::new(StatusCode::UNAUTHORIZED, why))?.0
            }
            // A web page can have its own name resolve to loopback, and would then count as ours.
            None if !is_loopback(host) => {
                return Err(forbidden("without credentials, ask for a loopback address"));
            }
            None => Right::Control,
        };
        // A browser shows the password, and reaches loopback, on behalf of any page.
        let origin = text(headers, ORIGIN).map(|origin| origin.split_once("://").unwrap_or_default().1);
        if origin.is_some_and(|origin| origin != host) || is_from_another_site(request) {
            return Err(forbidden("pages of other sites may not use this"));
        }
        if !only_looks && !right.allows(Right::Control) {
            return Err(forbidden(&format!(
                "that needs the right `control`, and this token is for `{right}`"
            )));
        }
        if right == Right::Watch && caller.seat.get().is_none() {
            let busy = Problem::new(StatusCode::TOO_MANY_REQUESTS, "this controller has too many watchers");
            _ = caller.seat.set(self.watchers.clone().try_acquire_owned().or(Err(busy))?);
        }
        Ok(right)
    }
}

pub async fn check(
    State(guard): State<Arc<Guard>>,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (peer, method, uri) = (caller.peer, request.method().clone(), request.uri().clone());
    let mut response = match guard.admit(&caller, &request) {
        Ok(right) => {
            caller.is_known.store(true, Ordering::Relaxed);
            request.extensions_mut().insert(right);
            if !method.is_safe() {
                tracing::info!(%peer, %method, path = uri.path(), "an order came over HTTP");
            }
            next.run(request).await
        }
        Err(problem) => {
            tracing::debug!(%peer, %method, path = uri.path(), "refused an HTTP request");
            ([(WWW_AUTHENTICATE, "Basic realm=\"retune\""), (CONNECTION, "close")], problem).into_response()
        }
    };
    for (name, value) in ON_EVERY_ANSWER {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name).map(|value| value.to_str().unwrap_or_default())
}

/// As a bearer's, or as a browser's password under any user name.
fn token(headers: &HeaderMap) -> Option<String> {
    let (scheme, value) = text(headers, AUTHORIZATION)?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let pair = String::from_utf8(BASE64_STANDARD.decode(value).ok()?).ok()?;
        return Some(pair.split_once(':')?.1.trim().into());
    }
    scheme.eq_ignore_ascii_case("bearer").then(|| value.trim().into())
}

/// Browsers send no `Origin` with a plain GET, such as an image's, but say in `Sec-Fetch-Site` who caused it.
/// A person may still follow a link to the dashboard's page, which holds no data itself.
fn is_from_another_site(request: &Request) -> bool {
    let header = |name| text(request.headers(), HeaderName::from_static(name));
    let opens_dashboard = request.method().is_safe()
        && request.uri().path() == "/"
        && header("sec-fetch-dest") == Some("document");
    header("sec-fetch-site").is_some_and(|site| !["same-origin", "none"].contains(&site)) && !opens_dashboard
}

fn is_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name == "localhost" || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
    })
}
