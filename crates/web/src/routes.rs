//! Every path, and those of them that only look. docs/http.md describes each.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Extension, Json, Router, middleware};
use retune_client::{Client, ClusterFile, Error, Failure};
use retune_net::Right;
use retune_net::limits::MAX_UPLOADS;
use serde_json::json;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::guard::{self, Guard};
use crate::monitor::Monitor;
use crate::problem::{self, Answer, Problem};
use crate::{candidates, metrics, orders, program, viewing, waterfall};

macro_rules! page {
    ($path:literal, $file:literal, $kind:literal) => {
        ($path, $kind, include_str!(concat!("../dashboard/", $file)))
    };
}

const PAGES: &[(&str, &str, &str)] = &[
    page!("/", "index.html", "text/html; charset=utf-8"),
    page!("/icon.svg", "icon.svg", "image/svg+xml"),
    page!("/style.css", "style.css", "text/css"),
    page!("/main.js", "main.js", "text/javascript"),
    page!("/candidates.js", "candidates.js", "text/javascript"),
    page!("/common.js", "common.js", "text/javascript"),
    page!("/figures.js", "figures.js", "text/javascript"),
    page!("/gateways.js", "gateways.js", "text/javascript"),
    page!("/graph.js", "graph.js", "text/javascript"),
    page!("/nodes.js", "nodes.js", "text/javascript"),
    page!("/stages.js", "stages.js", "text/javascript"),
    page!("/timeline.js", "timeline.js", "text/javascript"),
    page!("/waterfall.js", "waterfall.js", "text/javascript"),
];

pub struct Shared {
    cluster: ClusterFile,
    pub monitor: Arc<Monitor>,
    pub viewers: Arc<Semaphore>,
    pub watching_viewers: Arc<Semaphore>,
    pub uploads: Arc<Semaphore>,
}

pub type Site = State<Arc<Shared>>;

impl Shared {
    /// A new client, which learns from the leader which run there is now.
    pub fn client(&self) -> Answer<Client> {
        Ok(Client::new(&self.cluster)?)
    }
}

/// `watchers` is where the requests of callers that may only watch are handled.
pub fn all(cluster: ClusterFile, watchers: Handle) -> Router {
    let guard = Arc::new(Guard::new(cluster.credentials.as_ref()));
    let (monitor, viewers) = (Monitor::start(cluster.clone()), Semaphore::new(viewing::MOST_VIEWERS).into());
    let pages = PAGES.iter().fold(Router::new(), |router, &(path, kind, text)| {
        router.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
    });
    pages
        .route("/metrics", get(metrics::scrape))
        .route("/api/session", get(session))
        .route("/api/status", get(status))
        .route("/api/why", get(why))
        .route("/api/history", get(async |site: Site| Json(site.monitor.history())))
        .route("/api/program", get(program::describe))
        .route("/api/tables", get(tables))
        .route("/api/outputs/{name}/waterfall", get(waterfall::stream))
        .route("/api/outputs/{name}/candidates", get(candidates::stream))
        .route("/api/submit", post(orders::submit))
        .route("/api/guests/{name}", post(orders::add))
        .route("/api/replace/{name}", post(orders::replace))
        .route("/api/outputs/{name}/remove", post(orders::remove))
        .route("/api/stop", post(orders::stop))
        .route("/api/switch", post(orders::switch))
        .route("/api/tune/pause", post(orders::pause))
        .route("/api/tune/release", post(orders::release))
        .route("/api/tune/pin", post(orders::pin))
        .route("/api/tables/{name}", put(orders::set))
        .route("/api/nodes/{name}/drain", post(orders::drain))
        .route("/api/nodes/{name}/undrain", post(orders::undrain))
        .route("/api/hosts/{name}/drain", post(orders::drain_host))
        .route("/api/hosts/{name}/undrain", post(orders::undrain_host))
        .route("/api/nodes/{name}/forget", post(orders::forget))
        .route("/api/give-up", post(orders::give_up))
        .route("/api/subscriptions/{name}", delete(orders::unsubscribe))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, "there is no such path"))
        .layer(middleware::map_response(problem::put_in_words))
        .layer(middleware::from_fn_with_state(watchers, keep_watchers_apart))
        .layer(middleware::from_fn_with_state(guard, guard::check))
        .with_state(Arc::new(Shared {
            cluster,
            monitor,
            viewers,
            watching_viewers: Semaphore::new(viewing::MOST_WATCHERS).into(),
            uploads: Semaphore::new(MAX_UPLOADS).into(),
        }))
}

/// However much work watchers cause, it is done on a thread of their own, so no order waits behind it.
async fn keep_watchers_apart(State(watchers): State<Handle>, request: Request, next: Next) -> Response {
    if request.extensions().get() != Some(&Right::Watch) {
        return next.run(request).await;
    }
    // Unlike a bare task, a set is cancelled when the caller hangs up.
    let mut task = JoinSet::new();
    task.spawn_on(next.run(request), &watchers);
    task.join_all().await.remove(0)
}

async fn session(site: Site, Extension(right): Extension<Right>) -> Answer {
    Ok(Json(json!({ "cluster": site.cluster.name, "right": right.to_string() })))
}

async fn status(site: Site) -> Answer<Response> {
    Ok(Json(&site.monitor.look().await?.status).into_response())
}

async fn why(site: Site) -> Answer<Response> {
    let sight = site.monitor.look().await?;
    let why = sight.why.as_ref().ok_or_else(|| Problem::unavailable("the control store does not answer"))?;
    Ok(Json(why).into_response())
}

async fn tables(site: Site) -> Answer<Response> {
    let sight = site.monitor.look().await?;
    if !sight.status.confirmed {
        return Err(Problem::unavailable("the control store does not answer"));
    }
    Ok(Json(sight.tables.as_ref().ok_or(Error::from(Failure::NoRun))?).into_response())
}
