"""HTTP answers that are not as documented."""

import json
import urllib.error
import urllib.request

from operating_kit import COPY, Plant, noise


def post(plant, path, body):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        answer = opener.open(f"http://127.0.0.1:{plant.http}{path}", json.dumps(body).encode())
    except urllib.error.HTTPError as failure:
        answer = failure
    return answer.status, answer.read().decode()


def stop_with(folder, body):
    with Plant(folder) as plant:
        plant.start(2)
        plant.write("copy.toml", COPY)
        plant.save("x.npy", noise(4096))
        plant.run("submit copy.toml")
        plant.run("feed x --from x.npy --close")
        answer = post(plant, "/api/stop", body)
        assert answer[0] == 400 and plant.status()["run"], (
            f"the answer was {answer}, and the unread output is gone"
        )


def test_a_stop_whose_body_is_a_list_is_refused(tmp_path):
    stop_with(tmp_path, [True])


def test_control_a_stop_with_an_unknown_field_is_refused(tmp_path):
    stop_with(tmp_path, {"now": True})


def test_every_failure_has_its_words_in_json(tmp_path):
    with Plant(tmp_path) as plant:
        plant.start(2)
        for path, code in ("/api/status", 405), ("/api/nodes/%ff/drain", 400):
            answer = post(plant, path, {})
            assert answer[0] == code and json.loads(answer[1])["error"]
