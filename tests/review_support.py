"""Writes and reads the tables, verdicts, checklists and files of one matter."""

import json

DOCUMENTS = [{"name": f"{index}.txt", "text": f"The rent is {index}."} for index in range(3)]
COLUMNS = [{"question": "Rent?", "rule": "At most 900"}]


class MatterEditor:
    """`user` is a LibraryUser with the role edit. Without `matter_id`, it creates a matter."""

    def __init__(self, user, matter_id=None):
        self.user, self.matter_id = user, matter_id or user.create_matter()
        self.files_path = f"/v1/vector_stores/{self.matter_id}/files"

    def request_json(self, method, path, body=None, expected_status=200, **options):
        options["matter_id"] = self.matter_id
        return self.user.request_json(method, path, body, expected_status, **options)

    def write_table(self, table_id, name, query="", **options):
        body = {"name": name, "documents": DOCUMENTS, "columns": COLUMNS}
        return self.request_json("PUT", f"/v1/reviews/{table_id}{query}", body, **options)

    def write_checklist(self, checklist_id, name, query="", **options):
        body = {"name": name, "columns": COLUMNS}
        return self.request_json("PUT", f"/v1/checklists/{checklist_id}{query}", body, **options)

    def write_verdict(self, table, row_index, verdict, **options):
        cell_id = f"{table['documents'][row_index]['id']}-{table['columns'][0]['id']}"
        path = f"/v1/reviews/{table['id']}/verdicts/{cell_id}"
        return self.request_json("PUT", path, {"verdict": verdict}, **options)

    def read_verdicts(self, table_id, **options):
        """Returns the stored verdict objects by row index."""
        table = self.request_json("GET", f"/v1/reviews/{table_id}", **options)
        document_ids = [document["id"] for document in table["documents"]]
        return {
            document_ids.index(result["cell_id"].split("-")[0]): result
            for result in table["results"]
            if result["type"] == "verdict"
        }

    def list_names(self, kind, **options):
        """Returns the names of the "reviews" or the "checklists" by ID."""
        items = self.request_json("GET", f"/v1/{kind}", **options)["data"]
        return {item["id"]: item["name"] for item in items}

    def list_files(self, **options):
        return self.request_json("GET", self.files_path + "?limit=1000", **options)["data"]

    def upload_file(self, filename, text, replaced_id=None, **options):
        file = self.user.upload_file(self.matter_id, text.encode(), filename=filename, **options)
        if replaced_id:
            path = f"{self.files_path}/{replaced_id}?replaced_by={file['id']}"
            self.request_json("DELETE", path, **options)
        return file["id"]

    def set_file_state(self, file_id, state, **options):
        body = {"attributes": {"state": state}}
        return self.request_json("POST", f"{self.files_path}/{file_id}", body, **options)

    def upload_internal_file(self, purpose, name, content, revision=0, expected_status=200):
        attributes = json.dumps({"name": name, "revision": revision})
        fields = {"filename": name, "purpose": purpose, "attributes": attributes}
        return self.user.upload_file(self.matter_id, content, expected_status, **fields)
