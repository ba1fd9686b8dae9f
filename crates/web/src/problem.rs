//! Every failure is a status code and `{"error": WORDS}`.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use retune_client::Error;
use retune_graph::Diagnostic;
use serde_json::json;

pub type Answer<T = Json<serde_json::Value>> = Result<T, Problem>;

#[derive(Clone)]
pub struct Problem {
    code: StatusCode,
    words: String,
}

impl Problem {
    pub fn new(code: StatusCode, words: impl ToString) -> Problem {
        Problem { code, words: words.to_string() }
    }

    pub fn invalid(words: impl ToString) -> Problem {
        Problem::new(StatusCode::BAD_REQUEST, words)
    }

    pub fn unavailable(words: impl ToString) -> Problem {
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, words)
    }
}

/// Gives our form to a failure that axum has made, such as for a wrong method or too long a body.
pub async fn put_in_words(response: Response) -> Response {
    const MOST_BYTES: usize = 4096;
    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }
    let code = response.status();
    let body = axum::body::to_bytes(response.into_body(), MOST_BYTES).await.unwrap_or_default();
    let words = if body.is_empty() { code.to_string().into() } else { String::from_utf8_lossy(&body) };
    Problem::new(code, words).into_response()
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        match error {
            _ if error.is_outcome_unknown() => Problem::new(StatusCode::GATEWAY_TIMEOUT, error),
            Error::Rejected(_) | Error::Failed(_) => Problem::new(StatusCode::CONFLICT, error),
            Error::Unreachable { .. } | Error::Denied(_) | Error::Setup(_) => Problem::unavailable(error),
            Error::Program(diagnostic) => (*diagnostic).into(),
            _ => Problem::invalid(error),
        }
    }
}

impl From<Diagnostic> for Problem {
    fn from(diagnostic: Diagnostic) -> Problem {
        Problem::invalid(diagnostic.render())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.code, Json(json!({ "error": self.words }))).into_response()
    }
}
