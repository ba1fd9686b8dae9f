//! Extractors that refuse arguments which an order would otherwise ignore.

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use serde_json::{Map, Value};

use crate::problem::Problem;

const MAX_EMPTY_BODY_BYTES: usize = 1024;

/// For an order that takes all its arguments in its body.
pub struct NoQuery;

/// For an order that takes none. Its body may be empty, or `{}`.
pub struct NoArguments;

impl<S: Sync> FromRequestParts<S> for NoQuery {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<NoQuery, Problem> {
        match parts.uri.query() {
            None | Some("") => Ok(NoQuery),
            Some(_) => Err(Problem::invalid("this request takes no query; put any arguments in a JSON body")),
        }
    }
}

impl<S: Sync> FromRequest<S> for NoArguments {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<NoArguments, Problem> {
        let has_query = request.uri().query().is_some_and(|query| !query.is_empty());
        let body = axum::body::to_bytes(request.into_body(), MAX_EMPTY_BODY_BYTES).await;
        let is_empty = |body: &[u8]| {
            body.is_empty()
                || serde_json::from_slice::<Map<String, Value>>(body).is_ok_and(|it| it.is_empty())
        };
        if has_query || !body.is_ok_and(|body| is_empty(&body)) {
            return Err(Problem::invalid(
                "this request takes no arguments; leave out the query and the body",
            ));
        }
        Ok(NoArguments)
    }
}
