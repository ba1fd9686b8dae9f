//! Large bodies, of which only a few are in memory at once.

use std::sync::Arc;

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use bytes::Bytes;
use retune_net::limits::{MAX_UPLOAD_BYTES, UPLOAD_TIMEOUT};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::problem::Problem;
use crate::routes::Shared;

/// A body, and its place among the uploads. Keep that for as long as anything made from the body is in memory.
pub struct Upload(pub Bytes, pub OwnedSemaphorePermit);

impl FromRequest<Arc<Shared>> for Upload {
    type Rejection = Problem;

    async fn from_request(request: Request, site: &Arc<Shared>) -> Result<Upload, Problem> {
        let read = async {
            let place = site.uploads.clone().acquire_owned().await.expect("uploads are never closed");
            let body = axum::body::to_bytes(request.into_body(), MAX_UPLOAD_BYTES).await;
            let why = format!("the body is broken off, or is over the limit of {MAX_UPLOAD_BYTES} bytes");
            Ok(Upload(body.map_err(|_| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, &why))?, place))
        };
        let too_slow = Problem::new(StatusCode::REQUEST_TIMEOUT, "the upload took too long");
        timeout(UPLOAD_TIMEOUT, read).await.unwrap_or(Err(too_slow))
    }
}
