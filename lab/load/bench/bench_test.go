package bench

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestClientsAskForPathsThatVersion1Has(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/rounds/1", func(http.ResponseWriter, *http.Request) {})
	server := httptest.NewServer(routes)
	defer server.Close()
	client := http.Client{Transport: &plainPaths{prefix: "/chains/ab"}}
	response, err := client.Get(server.URL + "/chains/ab/v1/rounds/1")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Error(response.Status)
	}
}
