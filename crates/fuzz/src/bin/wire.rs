//! libFuzzer's entry to [`retune_fuzz::wire`].

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| retune_fuzz::wire::run(input));
